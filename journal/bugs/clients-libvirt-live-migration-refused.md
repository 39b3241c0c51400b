# Every live migration with Nova's libvirt driver failed

**Found by** an independent tester (a model).

**Symptom.** Nova's `POST /v2.0/ports/ID/bindings` got 400 for `os_vif_delegation` in the profile, and the instance stayed on its source.

**Cause.** The libvirt driver always sets that key. The tests used the fake driver, which does not.

**Fix.** A profile accepts the boolean, and does not store it: it selects between os-vif's plugins, which `tap` ports do not use. That is from Nova's source; libvirt itself was not run.

**Test.** The fake driver of `test_nova_boots_migrates_and_deletes_an_instance` now sets the key as the libvirt driver does.
