# Bug 1070: the storefront orders fewer seats than its button showed

State: fixed

Found by: a test of the pages in a browser

**How it showed.** She pressed "Check out · €170" as one of two holds expired, and got an order for the other alone.

**Cause.** The call did not say what she had agreed to.

**Fix.** The page names the holds that it shows, and `checkout` rejects unless those are exactly hers. That also covers a hold from another window. A call without arguments still takes whatever is held.

**Test.** `test_an_order_has_the_seats_that_she_was_shown_or_none`, and `TestStorefrontWhenThingsFail` in a browser.

**Cost.** She presses the button again.
