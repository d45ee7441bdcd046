# Bug 443: the storefront misled shoppers who click twice, use a phone or have a long name

State: fixed

Found by: using the page in a browser as a shopper would

No ticket was lost, doubled or oversold. The page's tests waited for each answer before their next click, and so saw none of this.

| How it showed | Cause | Fix |
|---|---|---|
| A second click on "Check out" cancelled the order, and one on × released the next seat | the first click moved another button under the pointer | the area ignores clicks from a press until half a second after its change is drawn |
| A slow checkout showed nothing, and a second click was told "You are holding no seats" | only seats had a busy state | every button has one, and after a second a notice says that the page is still working |
| After paying on a phone, no confirmation was in view | the orders are below the map | the bank's return names the order, and a card at the top follows it |
| A second payment was refunded, and the order did not say so | only an order that had ended recorded a refund | each order sums its refunds |
| "alice" and "Alice" were two accounts, both shown as "Alice" | the login took the name as typed, and the page capitalised it | the login folds names by RFC 8266, and the page shows what was typed |
| 40 Cyrillic letters gave "The shop is out of reach" | they take 240 bytes in a key, and a `sub` may take 192 | any but a plain name gets a digest as its `sub` |

**Why not just disable the button during its call?** The harm is done after the call, when another button has taken its place. Nor is the call's answer the end:
the page draws only what its watch brings, which may come later. So a press lasts until the watch has brought the call's version.

**Tests.** `TestStorefrontWithHastyShoppers` gives each second click at the worst moment, just after the page has changed. Writing it showed that the tests' `click` had never waited for its
element: `Boolean(a, b)` looks only at `a`. Also `TestEachPersonHasOneShortSubject`, and `test_an_order_tells_how_much_has_been_refunded`.

**Cost.** To release three seats by their × takes a second longer. Names in different scripts that look alike, such as with a Cyrillic "а", are still two accounts.
In a `fletch dev` folder from before, a name with capitals or spaces now leads to another account.
