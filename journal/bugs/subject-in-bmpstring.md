# A model's name in a BMPString was no limit

Found by a model tester who worked from outside sources, here RFC 5280.

**How it showed.** An authority wrote `OU=read` as a PrintableString and `OU=model:search_*` as a BMPString. The certificate read the model `default`.

**Cause.** The fields' raw bytes were compared with ASCII. A field that did not match was passed over, which is safe for a right and unsafe for a limit.

**Fix.** `Grant::Of` converts each field to UTF-8. If a name or OU field does not convert, the certificate has no rights.

**Test.** `SecurityTest.AFieldIsReadInAnyStringTypeAndOneThatIsNoTextGrantsNothing`, with BMPString, UniversalString and a bit string.
