# Bug 2164: an import drops or changes rows without a word

State: fixed

Found by: trying ordinary files

**How it showed.** Under the header `id`, the row `ID` was dropped. `{"id": 7.0}` made the key `event/7.0`. A UTF-8 file under `--encoding windows-1252` gave `ZoÃ«`. `Gesamt` and a line of dashes became objects, and the surname Sum was a bad row.

**Cause.** Titles and repeated headers were skipped silently, by a comparison that ignores case. A key took a number as it was spelt. Older encodings take nearly any bytes.

**Fix.** Every line that is skipped is named, and a single column's header must be repeated exactly. Numbers in keys have one spelling, and a float that may have lost digits is bad.
A text cell like `7.0` in a key needs a `--type`, since it may be a version as well. Lines that are valid UTF-8 stop an import under another encoding.

Switching to UTF-8 by itself lost, as a guess. So did refusing every valid line: a short name in GBK or EUC-KR is now and then valid UTF-8. In those encodings a line must have about three such characters, or the whole file be valid.

**Test.** `TestNoLineIsLeftOutWithoutAWord`, `TestANumberMakesOneKeyHoweverItIsSpelt`, `TestUTF8IsNotReadAsAnotherEncoding`.

**Cost.** A file whose only accents are like those of `CAFÉ’S` is valid UTF-8 by chance, and must be converted. Totals are known by a list of words, so another language's may pass if they make a valid key.
