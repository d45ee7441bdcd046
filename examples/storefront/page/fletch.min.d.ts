// The types of the bundle beside this file, for the type checker.
export * from "../../../clients/typescript/src/index.js";
