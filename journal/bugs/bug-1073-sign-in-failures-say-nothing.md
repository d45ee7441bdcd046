# Bug 1073: failures at sign-in show nothing, or raw errors

State: fixed

Found by: a test of the pages in a browser

**How it showed.** A login that hung left an empty page, and one that failed showed a `TypeError`. "Zoë ❤️" was refused, and the region was reset.

**Cause.** The request had no timeout, and only a 400 led back to the form. The rules for nicknames refuse the variation selector that follows many an emoji.

**Fix.** Any failure, or ten seconds of silence, leads back to the form as she had filled it in. Variation selectors are left out before names are compared.

**Test.** `TestStorefrontWhenThingsFail` and `TestEachPersonHasOneShortSubject`.

**Cost.** None.
