# 1548: the package omitted the known issues

- **Found by** an independent model tester.
- **Symptom.** An air-gapped host had no list of the known data losses, and three links of its manual were broken.
- **Cause.** The list was in the README, which is not installed.
- **Fix.** It is now a page of the manual. Checking all links found more: three from the internals into the source tree, which are now plain paths, and those
  of the changelog, from which the installation removes `docs/`.
- **Test.** `test_document_links` in `tests/package/check-installation`.
- **Cost.** None.
- **Wrong guess.** Once `packaging/install` had installed `CHANGELOG.md`, `dh_installchangelogs` took it for Debian's changelog, and lintian failed. The rule now excludes it.
