# A file with a list in its `Content-Encoding` was not inflated

**Found by** a model that read the code against the standards.

**How it showed.** With `gzip, aws-chunked`, as S3 may send, the compressed bytes were taken for the file.

**Cause.** The first header was compared whole with one coding's name.

**Fix.** `Answer` reads all such headers as one list, and undoes each compression in it.

**Test.** `AnswerTest.aFileIsInflatedWhateverElseItsEncodingLists`, seen to fail first.
