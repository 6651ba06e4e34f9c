# `--client-ca-file` could not name an intermediate authority

**Found by** a code review. With an issuing authority in the file, the server refused all of its clients. Adding the root admitted the clients of every other intermediate too.

**Cause.** By default, OpenSSL accepts only a self-signed trust anchor.

**Fix.** The context has `VERIFY_X509_PARTIAL_CHAIN`, so each certificate in the file is a trust anchor. The manual says that a listed root admits all of its intermediates.

**Test.** `test_intermediate_authority_admits_only_its_own_clients`.
