# Bug 2165: a shopper on a phone pays without a seat that looks like hers

State: fixed

Found by: shopping in Chromium at a phone's size

**How it showed.** She held F1, checked out, tapped F2 and then the button at the bottom. Both seats had one colour, and only F1 was bought.

**Cause.** "Pay" named no seats, and covered "Check out", which could not succeed anyway while an order is unpaid.

**Fix.** Both buttons name their seats and amount, and only the one that can succeed is shown. Ordered seats have a look of their own. The page says which held seats the order lacks, beside "Pay" and again after the payment.
Adding the seat to the order lost, since the bank's page may be open with the old amount.

**Test.** `TestStorefrontWithHastyShoppers`.

**Cost.** None.
