# `auth_mode=standard` counted as a credential

**Found by** a model tester of fixes, by reading.

**How it showed.** In a test, a package with that word in its top playlist was refused, also with the `--public-urls` that the refusal advised.

**Cause.** Any value of 8 characters counted if its name had `auth` or `token` in it.

**Fix.** A name that ends in `mode`, `type`, `method` or `scheme` tells nothing, so a private source is asked, as for any other. The refusal says when `--public-urls` helps.

**Test.** `SourceSecretsTest.norIsOneThatOnlyNamesAKindOfCredential`, seen to fail first. A row of `norDoesAShortOneOrOneThatTheSourceGave` guards a real token under that name.
