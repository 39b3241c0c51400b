# `import neutron` deleted a project's rules

**Found by.** An independent tester (a model).

**Symptom.** Rules in the project's group `default`, and rules that named it, were gone without an omission.

**Cause.** The group was deleted to make room for Neutron's, whatever it contained.

**Fix.** It is replaced only while no rule but its initial ones, and no log, refers to it, and the deletion is conditional on its revision. Otherwise Neutron's group, and what refers to it, is an omission.

**Rejected.** Deleting the rules under `--allow-omissions`: nearly every import needs that flag. Moving them to Neutron's group: that would open the imported VMs to traffic that Neutron denies.

**Cost.** The revision does not cover a rule in another group that is added between the reading and the commit.

**Test.** `test_import_replaces_only_an_unedited_default_group`.
