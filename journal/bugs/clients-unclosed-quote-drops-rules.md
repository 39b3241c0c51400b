# An unclosed quote made `apply` delete the rules after it

**Found by.** An independent tester (a model).

**Symptom.** A description lacked its closing quote. `apply` exited with 0, the rest of the file became the description,
and the deny rules in it were deleted.

**Cause.** yaml-cpp 0.7 reports the end of the input inside a quoted value only if no line end precedes it.

**Fix.** `ParseYamlDocument`, which reads policy files, AWS output and topologies, first parses the text followed by a
document's end marker. The parser refuses that marker inside quotes. The text is decoded from UTF-16 first, so that this
also holds there.

**Alternatives.** A conforming parser was the first choice, and Debian 12 has two. libyaml 0.2.5 refuses `{remote_ip:
::/0}`, which is valid YAML 1.2 and usual in policy files, and it refuses surrogate pairs too. libfyaml 0.7.12 contains
a GPL-2 file, which does not suit this project's packages. Removing trailing whitespace, which triggers yaml-cpp's own
error, would change a final block scalar.

**Other invalid input.** 1,005 variants of a small file, each with one character deleted or one of `"',[]{}` inserted,
were given to `import aws` and to libfyaml's `fy-tool`. With the fix, the CLI accepted none that libfyaml refuses.

**Cost.** A file is scanned twice.

**Test.** `AnUnclosedQuoteIsRefused` in `src/cli/client/policy_document_test.cc`.
