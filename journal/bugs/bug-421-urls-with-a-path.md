# Bug 421: the path of an S3 endpoint was dropped, and that of a collector misread

State: fixed

Found by: a review that used Fletch among other people's programs and files

**How it showed.** With `AWS_ENDPOINT_URL=https://HOST/storage/v1/s3`, the backup went to whatever served the host's root. With `--trace-endpoint https://HOST/otlp`, traces were posted to `/otlp`. `OTEL_EXPORTER_OTLP_ENDPOINT` alone sent nothing.

**Cause.** minio takes only a host. The tracer added `/v1/traces` only to an empty path, and was started only by its flag.

**Options.** Refusing the path would have left such services unusable. Adding it in the transport breaks the signature, which covers the path. Amazon's own library takes a path, but is a large dependency for one case.

**Fix.** With a path, minio makes unsigned requests, and a transport adds the path and signs them with minio's signer. A collector's URL is a base, as in OpenTelemetry's specification, unless it ends in `/v1/traces`.
Both of that specification's variables turn traces on. A query or a user in either kind of URL would not be sent, so it is an error.

**Test.** `TestABackupGoesToAnS3EndpointWithAPath`, which checks each signature by its own code, and `TestTracesArePostedToThePathThatTheSettingsMean`. Neither has been tried on a hosted service.

**Cost.** A collector with another path now needs `OTEL_EXPORTER_OTLP_TRACES_ENDPOINT`. A bad variable only logs a warning, since it may be meant for every program on the machine.
