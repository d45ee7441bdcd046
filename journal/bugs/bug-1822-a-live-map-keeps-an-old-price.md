# Bug 1822: a live seat map keeps an old price

State: fixed

Found by: a test of the storefront in a browser

**How it showed.** A section's price was raised from €120 to €190. An open page said "Live" and "Front · €120", and a seat there cost €190. It also lacked a new row, and offered seats that were gone.

**Cause.** The page built each section from its first state, and then only restyled its seats.

**Fix.** It builds a section again when its name, price or rows have changed.

**Test.** `TestStorefrontWhenThingsFail`, in "maps follow a new price and new rows".

**Cost.** Such a change takes the keyboard's focus from a seat of that section.
