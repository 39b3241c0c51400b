# A later libipsec-mb would have written beyond a key's schedule

**Found by** a reviewer (a model), from the library's headers. It was not run with another version.

**Cause.** `gcm_key_data` is larger in version 1.4 than in 1.3, under the same soname, and the package accepts any later version. The switch allocates it with the size that it was compiled for.

**Fix.** The switch uses the library only if its major and minor version are those of the build, and otherwise OpenSSL.

**Cost.** Encryption is [slower](../tunnel-encryption.md) on such a machine until the switch is rebuilt.

**Test.** `AesGcmTest.IpsecLibraryOfAnotherMinorVersionIsNotUsed`.
