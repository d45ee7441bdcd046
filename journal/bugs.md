# The bugs since 52a7f88

A review of 52a7f88 found those up to 85. Testers and the fixing found those from 100 on. [docs/bugs.md](../docs/bugs.md) has the earlier ones,
and the README describes [those that are open](../README.md#known-issues).

| | | |
|---|---|---|
| [1](bug-01-two-old-disks.md) | Two old disks lost a confirmed write, though all five voters answered | fixed |
| [2](bug-02-region-with-old-disks.md) | A region that returned with old disks lost a confirmed write | fixed |
| [3](bug-03-outdated-voters.md) | Most disks of a group go back, and it takes up its past | **open** |
| [4](bug-04-confirmed-disk-wins-twice.md) | After a truthful `confirm-disk`, a replica could win a term twice | fixed |
| [5](bug-05-lost-end-of-log.md) | A newest log that was deleted or cut short went unnoticed | fixed |
| [6](bug-06-forged-log-records.md) | What a client once sent was taken for a record of the log | fixed |
| [7](bug-07-damaged-manifest.md) | One flipped bit in the MANIFEST lost entries, brought replaced ones back, or erased the proxy | fixed |
| [8](bug-08-frozen-holder.md) | A holder that was frozen with its clock served a stale read | fixed |
| [9](bug-09-two-backups-one-prefix.md) | Two backups to one S3 prefix both exited with 0, and neither could be restored | fixed |
| [10](bug-10-backup-not-one-moment.md) | A backup was not one moment | fixed |
| [11](bug-11-restore-not-whole.md) | A restore dropped an issuer or a call's mark, or left a cluster that could not be backed up | fixed |
| [12](bug-12-commands-run-again.md) | An admin's command that was answered ran again later | fixed |
| [13](bug-13-allotments-of-another-region.md) | Allotments sold another block's seat, a seat twice, or at another event's price | fixed |
| [14](bug-14-refused-though-it-took-effect.md) | Clients said "rejected" or "refused" of a write that took effect | fixed |
| [15](bug-15-blank-ids.md) | A write with a blank ID was applied once for each attempt | fixed |
| [16](bug-16-unused-id-called-reused.md) | A write with an ID that nobody had used got 422 | fixed |
| [17](bug-17-wrong-region-at-a-new-proxy.md) | A call at a new proxy was told the wrong `ctx.region` | fixed |
| [18](bug-18-a-write-that-ran-was-refused.md) | A write that took effect was answered "refused" | fixed |
| [19](bug-19-one-call-kills-proxies.md) | One call, follow-up or deploy killed or hung proxy after proxy | fixed |
| [20](bug-20-colliding-names.md) | Arguments whose names collide held up a proxy, uncharged | fixed |
| [21](bug-21-revoked-token-recovers-the-atlas.md) | A revoked admin token could destroy the cluster | fixed |
| [22](bug-22-restored-region-honours-a-token.md) | A region that returned with old disks honoured a revoked token | fixed |
| [23](bug-23-recovery-undoes-a-revocation.md) | `recover-atlas` brought a revoked token back | fixed |
| [24](bug-24-strangers-fill-memory.md) | Strangers' connections took a proxy to twice its memory | fixed |
| [25](bug-25-strangers-take-the-processor.md) | Strangers took all of a proxy's processor | fixed |
| [26](bug-26-rooms-for-answers-and-bodies.md) | Strangers took the room for large answers, and users that for large bodies | fixed |
| [27](bug-27-removed-proxy-joins-again.md) | A proxy that had left joined again by itself | fixed |
| [28](bug-28-proxy-that-cannot-be-dialed.md) | Repairs never finished on a proxy that could not be dialed | fixed |
| [29](bug-29-rebuild-over-a-slow-link.md) | A replica that was rebuilt over a slow link never caught up | fixed |
| [30](bug-30-dead-name-server.md) | No link could be made while the first name server was dead | fixed |
| [31](bug-31-remove-of-a-needed-voter.md) | `remove` shut out, without a question, a voter that a stranded shelf needed | fixed |
| [32](bug-32-memory-at-a-start.md) | A start went beyond `--memory` | fixed |
| [33](bug-33-restart-after-a-lost-region.md) | After a region is lost, a restart strands shelves | **open** |
| [34](bug-34-no-permit-without-the-atlas.md) | Three deaths can stop every shelf, also those that have their quorum | **open** |
| [35](bug-35-last-proxies-get-everything.md) | A region's last proxies were given all its replicas | fixed |
| [36](bug-36-recovery-in-two-regions.md) | `fletch recover` in two regions froze a shelf, and waited without saying why | fixed |
| [37](bug-37-frozen-voter-of-the-atlas.md) | A `recover-atlas` that was broken off left a voter frozen for good | fixed |
| [38](bug-38-only-a-former-voter-knows.md) | A shelf was stranded if only a former voter knew that it had left | fixed |
| [39](bug-39-recovery-while-objects-move.md) | A recovery without a survivor did not end while objects made their first moves | fixed |
| [40](bug-40-moves-onto-a-full-shelf.md) | Objects moved onto a shelf that had no room | fixed |
| [41](bug-41-reads-fill-memory.md) | A token that may only read filled every proxy's memory | fixed |
| [42](bug-42-no-delete-at-full-memory.md) | While memory was full, a procedure could not delete, and a retry could miss its outcome | fixed |
| [43](bug-43-a-stranded-shelf-stops-others.md) | One stranded shelf stopped operations on healthy ones | **open** |
| [44](bug-44-throttled-writes-take-memory.md) | Writes that waited for the throttle were not counted | fixed |
| [45](bug-45-full-shelf.md) | A shelf that was full of follow-ups never worked them off | fixed |
| [46](bug-46-restore-cannot-finish.md) | A restore could not finish once it was short of memory, or had very many follow-ups on one line | fixed |
| [47](bug-47-switching-protocols.md) | An endpoint that answered 101 held a try for ever | fixed |
| [48](bug-48-copies-of-costly-calls.md) | Copies of costly calls kept a backlog alive for good | fixed |
| [49](bug-49-pull-starves.md) | Under `pull`, a hot object starved its writers, and waits stayed long after a rush | fixed |
| [50](bug-50-silent-first-url.md) | Admin requests never left a silent first URL, and one unanswered request for a token stopped a client | fixed |
| [51](bug-51-timeout-not-kept.md) | `Fletch-Timeout` was not kept | **open** |
| [52](bug-52-one-queue-of-turns.md) | A flood of one holder pushed back the turns of those who were refused for another | fixed |
| [53](bug-53-dearer-requests-starve.md) | In a rush, a request that cost a little more was almost never served | fixed |
| [54](bug-54-pull-priorities.md) | Under `pull`, high priority failed as often as low | fixed |
| [55](bug-55-chunked-bodies-and-the-lab.md) | A chunked body was too cheap at the door, and the lab hid failed operations | fixed |
| [56](bug-56-early-call.md) | A call ran 1.9 s early with two fast clocks | fixed |
| [57](bug-57-an-old-arrow-ends-requests.md) | An old arrow to a stranded shelf ended every slow request for a healthy object | fixed |
| [58](bug-58-chosen-ids-slow-lookups.md) | A chosen ID made each lookup decode a second's receipts | fixed |
| [59](bug-59-stuck-follow-ups.md) | Follow-ups that were stuck held up others | fixed |
| [60](bug-60-allotment-beyond-its-most.md) | An allotment was filled beyond its most | fixed |
| [61](bug-61-secret-overlap.md) | A replaced secret stopped signing early after an outage | fixed |
| [62](bug-62-python-watch-behind.md) | A watch in Python did not say "stale" when it had fallen behind | fixed |
| [63](bug-63-large-dicts.md) | A procedure could not read a dict of 11,000 keys | fixed |
| [64](bug-64-make-test-too-long.md) | `make test` took 14 minutes on two cores | fixed |
| [65](bug-65-settle-limit.md) | A seed failed by a fault of the check | fixed |
| [66](bug-66-frozen-watcher.md) | A watch at a proxy that was frozen began with an old state | fixed |
| [67](bug-67-frozen-majority.md) | A cut-off majority that was frozen serves after its recovery | **open** |
| [68](bug-68-unsure-answers-outlast-a-freeze.md) | Unsure acknowledgements outlasted a freeze | fixed |
| [69](bug-69-retry-after-a-recovery.md) | After `fletch recover`, a retry ran again if the lost shelf's clocks were ahead | **open** |
| [70](bug-70-first-log.md) | Damage in a new store's first log went unnoticed | fixed |
| [71](bug-71-getattr-hid-an-error.md) | `getattr` with a default took an unreadable value for none | fixed |
| [72](bug-72-large-integers-in-a-range.md) | No integer beyond 32 bits was ever in a range | fixed |
| [73](bug-73-rounded-decimals.md) | A procedure that changed one field rounded the object's other decimals | fixed |
| [74](bug-74-ignored-conditions.md) | A txn or a call ignored `If-Match`, and wrote | fixed |
| [75](bug-75-messages-to-an-old-url.md) | Messages still left for an endpoint's old URL | fixed |
| [76](bug-76-empty-lists-in-tokens.md) | An empty list of prefixes or procedures made a token that may touch everything | fixed |
| [77](bug-77-strangers-at-the-peer-port.md) | Strangers at the peer port filled a proxy's memory | fixed |
| [78](bug-78-manifest-name.md) | A power cut while the MANIFEST changed could leave a store that is called corrupt | fixed |
| [79](bug-79-probes-of-dead-proxies.md) | Dead proxies of other regions made healthy ones "unfit to lead" | fixed |
| [80](bug-80-exit-code-when-unprinted.md) | The command line exited with 1 after a write that succeeded | fixed |
| [81](bug-81-advice-to-start-removed-voters.md) | `fletch status` advised starting voters that had been removed | fixed |
| [82](bug-82-many-small-dicts.md) | A procedure could write a list of 25,000 small dicts that none could read | fixed |
| [83](bug-83-retry-after.md) | A message was tried again sooner than its endpoint asked | fixed |
| [84](bug-84-expiry-beyond-9999.md) | `/v1/caller` answered 500 to a user whose token was accepted | fixed |
| [85](bug-85-token-checked-before-catching-up.md) | A proxy that restarted carried out requests with a revoked token | fixed |
| [100](bug-100-proxies-that-were-away-together.md) | Proxies that were away together vouched for each other's old atlas | fixed |
| [101](bug-101-remove-of-a-leaving-proxy.md) | `remove` shut out running proxies that were still handing over | fixed |
| [102](bug-102-old-atlas-after-a-pause-or-cut.md) | A proxy that was paused or cut off went by its old atlas | fixed |
| [103](bug-103-frozen-proxy-honours-a-token.md) | A proxy that was frozen with both its clocks honours a revoked token for a moment | **open** |
| [105](bug-105-second-restore.md) | A second restore of the same source reported success, and did nothing | fixed |
| [106](bug-106-earlier-store-called-corrupt.md) | A sound store of the earlier build was called corrupt | fixed |
| [115](bug-115-shop-matched-by-number.md) | The shop sold a seat with the prices or the counter of another region's event | fixed |
| [116](bug-116-follow-up-replaced-a-receipt.md) | A follow-up's receipt took the place of a client's | fixed |
| [120](bug-120-another-commands-answer.md) | A deploy was told the version of another's source | fixed |
| [121](bug-121-short-deadlines.md) | A client with short deadlines never left a silent proxy | fixed |
| [122](bug-122-undefined-conditions.md) | The TypeScript client dropped a condition that was `undefined` | fixed |
| [123](bug-123-second-new-secret.md) | A second new secret ended an endpoint's first at once | fixed |
| [125](bug-125-revocation-never-confirmed.md) | A healthy cluster never confirmed a revocation | fixed |
| [126](bug-126-safe-to-stop-misses-a-partner.md) | `safe-to-stop` missed a partner that had just lost its quorum | fixed |
| [135](bug-135-block-without-a-region.md) | A shopper could not buy from a block whose key names no region | fixed |
| [136](bug-136-first-disk-founds-a-second-cluster.md) | An old disk of the first proxy founded a second cluster | fixed |
| [137](bug-137-status-during-a-restore.md) | `fletch status` exited with 0 while a restore kept the cluster closed | fixed |
| [138](bug-138-restore-deleted-objects.md) | A restore deleted real objects that had the examples' keys | fixed |
| [139](bug-139-late-join.md) | A crashed joiner's late request put out its successor | fixed |
| [140](bug-140-safe-to-stop-of-another.md) | `fletch safe-to-stop` answered for another proxy | fixed |
| [141](bug-141-empty-filter.md) | An empty `--for` dropped every follow-up of a state | fixed |
| [142](bug-142-part-of-the-follow-ups.md) | A part of the follow-ups passed for all | fixed |
| [143](bug-143-endpoint-lost-its-authority.md) | A new secret cleared an endpoint's authority | fixed |
| [144](bug-144-watch-and-token-source.md) | One failure of a token source ended a watch for good | fixed |
| [145](bug-145-follow-up-beyond-9999.md) | An imported follow-up beyond the year 9999 broke the listing | fixed |
| [146](bug-146-overruled-unnamed.md) | A restore did not name all that the new cluster overruled | fixed |
| [147](bug-147-tiny-floats.md) | A procedure could not read a long list of very small or large floats | fixed |
| [150](bug-150-island-of-two-regions.md) | An island that spanned two regions kept its old atlas | fixed |
| [151](bug-151-disk-from-before-its-shelf.md) | One disk that was older than its shelf stranded that shelf | fixed |
| [152](bug-152-joins-shut-out-the-atlas.md) | Joins under used names took the atlas's quorum | fixed |
| [155](bug-155-no-backup-across-a-partial-cut.md) | No backup could be taken while two regions could not reach each other | fixed |
| [156](bug-156-called-stranded-though-it-serves.md) | A shelf that serves was called stranded | fixed |
| [160](bug-160-ctx-now-after-a-freeze.md) | `ctx.now` lags after a freeze of both clocks | fixed |
| [161](bug-161-late-stale-after-a-freeze.md) | A proxy that was frozen with both its clocks says `stale` late | **open** |
| [162](bug-162-flood-through-many-origins.md) | A flood through many proxies held up another caller | fixed |
| [164](bug-164-recovery-loses-a-deploy.md) | `recover-atlas` can lose a confirmed deploy | fixed |
| [165](bug-165-innocent-follow-up-failed.md) | Kills from outside made a healthy follow-up fail for good | fixed |
| [166](bug-166-pauses-made-a-proxy-exit.md) | Repeated pauses made a healthy proxy exit | fixed |
| [167](bug-167-restore-dropped-replaced-secrets.md) | A restore dropped the secrets that had been replaced | fixed |
| [168](bug-168-repeated-purchase-refused.md) | A repeated purchase said "refused" though an earlier run had bought | fixed |
| [169](bug-169-promise-stored-as-empty.md) | TypeScript stored a Promise as `{}`, and an invalid Date as `null` | fixed |
| [170](bug-170-follow-ups-piled-on-one-object.md) | On a shelf without buckets, calls could pile follow-ups on one object | fixed |
| [171](bug-171-slices-of-a-range.md) | Extreme slices and indexes of a range were wrong | fixed |
| [172](bug-172-pauses-made-a-disk-count-as-stuck.md) | Ten pauses in one commit made a healthy disk count as stuck | fixed |
| [175](bug-175-old-disk-that-knows-no-member.md) | An old disk that knew no member never caught up | fixed |
| [176](bug-176-voters-that-are-catching-up.md) | A voter was shut out while the others were catching up | fixed |
| [177](bug-177-operations-borrow-without-a-bound.md) | Nothing bounded the bytes that operations borrow | **open** |
| [181](bug-181-future-id-locks-out-admins.md) | One ID from the future could shut out all admins | fixed |
| [182](bug-182-late-request-begins-a-backup.md) | A late request began a backup again | fixed |
| [183](bug-183-negative-retry-date.md) | An imported follow-up with a negative date broke the listing | fixed |
| [184](bug-184-empty-flags.md) | An empty flag was taken for its default | fixed |
| [185](bug-185-restore-of-a-full-shelf.md) | A backup of a very full shelf did not restore into a cluster of its size | fixed |
| [188](bug-188-rollback-from-an-old-listing.md) | A rollback that was worked out from an old listing installed the wrong version | fixed |
| [189](bug-189-open-request-outlives-a-revocation.md) | A request that was kept open outlived its token's revocation | fixed |
| [190](bug-190-most-proxies-vouch-for-an-old-atlas.md) | Most proxies vouch for an atlas that lacks a confirmed change | fixed |
| [191](bug-191-strangers-shut-out-newcomers.md) | Strangers from many addresses kept new clients out | **open** |
| [192](bug-192-dial-waits-for-dead-addresses.md) | A dial waited 1.5 s for each dead address of a peer | fixed |
| [193](bug-193-small-proxy-filled-like-a-large-one.md) | A small proxy was given as many bytes as large ones | fixed |
| [195](bug-195-old-code-across-one-cut-link.md) | A proxy ran old code after a confirmed deploy, across one cut link | fixed |
| [196](bug-196-old-disk-in-a-bare-majority.md) | One old disk in a bare majority admitted a revoked token | fixed |
| [197](bug-197-vote-after-an-erasure.md) | A restart forgot the vote of a replica that had been erased before | fixed |
| [198](bug-198-joins-count-a-dead-voter.md) | Joins under used names counted a voter of the atlas that had just died | fixed |
| [200](bug-200-pongs-for-an-earlier-run.md) | Answers to the pings of an earlier run were believed | fixed |
| [201](bug-201-console-keeps-first-operation.md) | The console kept showing the waits of the first operation that it saw | fixed |
| [202](bug-202-revoked-token-repairs-through-an-old-disk.md) | One old disk in a bare majority let a revoked token confirm a disk and recover the atlas | fixed |
| [203](bug-203-restore-and-cors-confirmed-early.md) | The end of a restore and a change of CORS were confirmed before they were in force | fixed |
| [204](bug-204-follow-ups-by-an-old-atlas.md) | Follow-ups in cut-off regions ran old code, and sent to an old URL | fixed |
| [205](bug-205-empty-flags-remain.md) | More empty flags were taken for their defaults | fixed |
| [206](bug-206-tojson-unchecked.md) | TypeScript did not check what `toJSON` returns | fixed |
| [207](bug-207-enumerate-wraps.md) | `enumerate` wrapped around at 2⁶³ | fixed |
| [208](bug-208-late-confirmation.md) | A confirm-disk that was held up confirmed a later run | fixed |
| [209](bug-209-late-removal.md) | A removal that was held up put out a later proxy of the name | fixed |
| [210](bug-210-joins-count-a-dead-voter-of-a-shelf.md) | Joins under used names counted a voter of a shelf that had just died | fixed |
| [211](bug-211-two-orphans.md) | Two proxies that knew only each other never caught up | fixed |
| [212](bug-212-repeated-rollback.md) | A repeated rollback to the oldest version got 404 | fixed |
| [213](bug-213-everybody-pings-everybody.md) | Proxies that had not caught up pinged all others five times a second | fixed |
| [214](bug-214-three-old-disks-of-seven.md) | With seven replicas, three old disks could vouch for an old atlas | fixed |
| [215](bug-215-guards-only-at-the-proxy.md) | Commands that overlapped overfilled the setup, or revoked every lasting admin token | fixed |
| [216](bug-216-ask-again-does-not-confirm.md) | Asking again did not confirm the removal of an issuer or an endpoint, or the end of a rotation | fixed |
| [217](bug-217-restore-into-a-region-without-buckets.md) | A restore never finished if its keys named a region whose proxies had gone before one had a shelf | fixed |
| [218](bug-218-live-during-a-slow-event.md) | A watch stayed live while a large event trickled in | fixed |
| [219](bug-219-time-lags-after-a-pause.md) | After a pause, a proxy's time lagged for a second | fixed |
| [220](bug-220-strip-and-rsplit.md) | `strip("")` and `rsplit` were not as Starlark specifies | fixed |
| [221](bug-221-full-setup-locks-admins-out.md) | With a full setup, a lost admin token could not be replaced | fixed |
| [222](bug-222-since-from-a-cut-off-proxy.md) | A cut-off proxy first in the list had removals refused | fixed |
| [223](bug-223-status-prints-commands-that-are-refused.md) | After a power cut without one of three regions, every command that `fletch status` printed was refused | fixed |
| [224](bug-224-one-clock-step-stops-calls.md) | One clock that steps ahead stops the calls of a shelf with a bare quorum | **open** |
| [226](bug-226-late-recovery-of-the-atlas.md) | A late `recover-atlas` still acted on a later outage | fixed |
| [227](bug-227-a-seed-does-not-settle.md) | After a freeze, a region's shelves were led from abroad for minutes | fixed |
| [228](bug-228-late-recovery-of-a-shelf-that-served.md) | A late `recover` gave up a shelf that had served meanwhile | fixed |
| [229](bug-229-confirmation-for-another-outage.md) | A confirmation of `recover` that was typed late held for another outage | fixed |
| [230](bug-230-recovery-of-the-atlas-outlasts-a-pause.md) | A `recover-atlas` whose proxy stood still acted on a later outage | fixed |
| [231](bug-231-removal-denies-what-it-removed.md) | A removal said that there was no such name, and had removed it | fixed |
| [232](bug-232-since-from-a-proxy-just-cut-off.md) | A proxy that had just been cut off still had removals refused | fixed |
| [233](bug-233-a-late-report-passes-for-life.md) | A report that was still on its way passed for a sign of life | fixed |
| [234](bug-234-restore-overfills-the-setup.md) | A restore that overlapped a deploy could leave a setup too large for a backup | fixed |
| [235](bug-235-waiting-founder-raises-no-alert.md) | A first proxy that waited for `confirm-disk` raised no alert | fixed |
| [236](bug-236-reads-of-far-names-fill-memory.md) | Reads of another region's unused names filled memory | fixed |
| [237](bug-237-region-never-starts.md) | A region was "still starting" for ever | fixed |
| [238](bug-238-slow-watch-never-gets-its-last-keys.md) | Over a slow link, a watch never got its last keys | fixed |
| [239](bug-239-list-flag-cut-at-a-newline.md) | The command line dropped all after the first newline of a list | fixed |
| [240](bug-240-repeat-refused-by-a-full-setup.md) | Once the setup was full, the repeat of a command that had succeeded got 400 | fixed |
| [241](bug-241-endless-timeout.md) | An endless timeout ended an operation at once | fixed |
| [242](bug-242-recover-atlas-dead-end.md) | With two survivors the atlas could not be recovered, and the cluster stopped for good | fixed |
| [243](bug-243-large-shelf-never-keeps-a-leader.md) | A shelf with 2 million objects never kept a leader | fixed |
| [244](bug-244-many-keys-keep-a-withdrawn-one.md) | An issuer with over 32 keys kept its withdrawn keys valid | fixed |
| [245](bug-245-checkout-of-nan-seats.md) | TypeScript's checkout of `NaN` seats bought what the cart held | fixed |
| [246](bug-246-getters-were-not-sent.md) | TypeScript dropped a txn's `if` that was a getter of a class | fixed |
| [247](bug-247-content-range-ignored.md) | A write ignored `Content-Range` | fixed |
| [248](bug-248-a-relay-withholds-states.md) | A relay withheld new states from a subscriber that had just come back | fixed |
| [249](bug-249-dev-interrupted-never-resumes.md) | `fletch dev` never resumed if it was stopped in its first second | fixed |
| [250](bug-250-majority-in-a-lost-region.md) | A lost region could be planned most of a group's voters | fixed |
| [251](bug-251-leave-waits-for-room-in-silence.md) | A leave waited for room, and the status did not say so | fixed |
| [252](bug-252-copies-share-a-slow-link.md) | Over a slow link, the copies of a large request kept each other from finishing | open |
| [253](bug-253-every-version-carried-the-setup.md) | Every version of the atlas sent the whole setup to its voters | fixed |
| [254](bug-254-recovering-a-large-shelf.md) | The recovery of a large shelf was done in single rounds | fixed |
| [255](bug-255-new-controller-ignores-room.md) | A new leader of the atlas gave replicas to proxies that had no room | fixed |
| [256](bug-256-half-the-referees-confirm-a-frozen-time.md) | Half of the proxies could confirm their own frozen time | fixed |
| [257](bug-257-calls-that-wait-for-the-time-block-other-writes.md) | Calls that waited for the time kept their objects from other writes | fixed |
| [258](bug-258-costly-calls-that-use-the-time-last-starve.md) | Under a backlog, costly calls that used the time last all but stopped finishing | fixed |
| [259](bug-259-waiting-for-a-proxy-that-never-started.md) | After a power cut, a small cluster waited for a proxy that had never started | fixed |
| [260](bug-260-replanned-voters-hide-the-survivor.md) | A stranded shelf was given voters that it never had, and its recovery was refused | fixed |
| [261](bug-261-late-issuer-add-brings-a-key-back.md) | The late fetch of an `issuer add` brought a withdrawn key back | fixed |
| [262](bug-262-typescript-txn-loses-its-tojson.md) | TypeScript ignored the `toJSON` of a txn or call that was an instance of a class | fixed |
| [263](bug-263-large-put-fails-with-a-silent-region.md) | With a silent region first in its URLs, a write of over 8 KiB timed out | fixed |
| [264](bug-264-full-setup-keeps-a-key.md) | With a full setup, `issuer add` could not withdraw a key | fixed |
| [265](bug-265-dev-ignores-a-high-port.md) | `fletch dev --port` went on from 10000 after a high first port | fixed |
| [266](bug-266-a-second-watch-hides-a-move.md) | A recovery could take a live object for lost | fixed |
| [267](bug-267-retiring-shelf-goes-beyond-memory.md) | Retiring a shelf of many small objects took proxies beyond `--memory` | fixed |
| [268](bug-268-replay-encodes-the-setup.md) | A voter of the atlas encoded the whole setup for each entry that it replayed | fixed |
| [270](bug-270-six-silent-proxies-hide-the-rest.md) | A client never got past six silent proxies | fixed |
| [271](bug-271-a-roll-of-one.md) | The only proxy that was up vouched for its own old disk | fixed |
| [272](bug-272-advice-to-a-cut-off-minority.md) | The advice to a minority that was cut off did not say what was at stake | fixed |
| [273](bug-273-safe-to-stop-through-a-balancer.md) | Through a balancer, `safe-to-stop` said yes for another proxy | fixed |
| [274](bug-274-a-slow-atlas-refuses-every-recovery.md) | A slow atlas refused every `recover` | fixed |
| [275](bug-275-a-newcomer-has-unlimited-room.md) | A newcomer was given a shelf that it had no room for | fixed |
| [269](bug-269-other-formats-misread.md) | A build with other formats was taken for a peer | fixed |
| [276](bug-276-late-add-after-a-removal.md) | A late `issuer add` brought a withdrawn key back after the issuer's removal | fixed |
| [278](bug-278-three-silent-proxies-use-up-a-short-timeout.md) | Three silent proxies used up a short timeout, such as the command line's | fixed |
| [279](bug-279-a-version-read-as-octal.md) | `--if-version 010` meant version 8 | fixed |
| [280](bug-280-clients-circle-among-silent-proxies.md) | A watch circled among three silent proxies for ever | fixed |
| [282](bug-282-a-prompt-failure-waits-behind-silence.md) | A proxy that had failed at once waited behind all silent ones | fixed |
| [283](bug-283-six-silent-proxies-in-the-second-round.md) | Six silent proxies hid the seventh once it had failed | fixed |
| [284](bug-284-late-add-over-another-issuer.md) | A late `issuer add` in place of another issuer brought a withdrawn key back | fixed |
| [285](bug-285-strangers-keep-far-proxies-apart.md) | Silent strangers at the peer port kept far proxies from linking | fixed |
| [286](bug-286-retried-add-names-other-keys.md) | A retried `issuer add` named keys that were not stored | fixed |
| [288](bug-288-certificates-fill-memory.md) | Strangers' certificates at the peer port filled a proxy's memory | fixed |
| [291](bug-291-safe-to-stop-with-a-shared-url.md) | `safe-to-stop` said yes for another proxy that advertised the same URL | fixed |
| [281](bug-281-tiny-objects-in-bulk-go-beyond-memory.md) | An import of tiny objects, or a retirement after it, took proxies beyond `--memory` | fixed |
| [287](bug-287-a-newcomer-adopts-without-room.md) | A newcomer adopted a shelf that it had no room for | fixed |
| [292](bug-292-a-successor-without-room.md) | A stranded shelf was retired onto proxies without room | fixed |
| [289](bug-289-two-clusters-outlast-the-cut.md) | Two sides that have removed each other both run on after the cut ends | **open** |
| [295](bug-295-a-lost-log-reader-kills-the-proxy.md) | A proxy died or hung with the reader of its log | fixed |
| [296](bug-296-restore-waits-for-ever-on-s3.md) | A restore waited for ever on an S3 service that went silent | fixed |
| [293](bug-293-a-served-watch-waits-behind-silence.md) | After one broken connection, a watch tried every silent proxy before the healthy one | fixed |
| [297](bug-297-a-stranded-key-silences-a-watch.md) | One stranded key kept a watch at silent proxies, so its other keys got no news | fixed |
| [294](bug-294-more-copies-on-a-slow-link.md) | With a short timeout, a slow upload earns copies that keep it from finishing | **open** |
| [304](bug-304-a-stalled-watch-waits-behind-silence.md) | After a stall at its healthy proxy, a watch tried every silent one first | fixed |
| [298](bug-298-many-tls-names-break-links.md) | With many `--tls-name`, a rotation broke the links between proxies | fixed |
| [299](bug-299-joiners-behind-one-address.md) | A trickle of strangers kept out proxies that joined from one address | fixed |
| [301](bug-301-a-flood-from-a-members-network.md) | A flood from a member's own IPv6 network kept it from linking | fixed |
| [300](bug-300-a-lost-successor-takes-its-report-along.md) | If a recovery's successor was lost too, objects that had lost writes were in no report | fixed |
| [302](bug-302-queued-log-lines-lost-at-exit.md) | An exit threw away the log's queued lines | fixed |
| [303](bug-303-a-home-never-gets-its-shelf.md) | A replacement or a returning home never got its own shelf | fixed |
| [305](bug-305-a-home-returns-with-less-memory.md) | A home that returned with less memory got its shelf without room for it | fixed |
| [307](bug-307-a-vain-return-counts-twice.md) | After a long stall, a watch tried every silent proxy twice | fixed |
| [308](bug-308-an-exit-loses-the-count-of-dropped-lines.md) | An exit could lose the line that counts the log's drops | fixed |
| [317](bug-317-silent-leaving-proxies-go-unnamed.md) | A command that waited for leaving proxies blamed the atlas's leader | fixed |
| [318](bug-318-a-hung-proxy-loses-its-last-words.md) | A proxy that a follow-up had hung could lose its last words | fixed |
| [319](bug-319-a-refused-rejoin-is-not-told-to-wait.md) | A rejoin during a change of voters was advised to force, and not to wait | fixed |
| [320](bug-320-a-folder-of-another-layout-is-sent-to-join.md) | The hint for a folder of another layout offered a join that is refused | fixed |
| [310](bug-310-a-replacement-is-refused-what-its-predecessor-had.md) | A replacement is refused some of what its predecessor had | **open** |
| [311](bug-311-replicas-are-evened-out-by-number.md) | A proxy stays full beside empty ones | **open** |
| [312](bug-312-a-recovered-shelf-counted-twice.md) | A shelf that was being recovered counted twice | fixed |
| [313](bug-313-a-recovery-waits-for-clocks-that-were-ahead.md) | After clocks that were ahead, a recovery outlasts its test's limit | **open** |
| [309](bug-309-a-browser-keeps-a-read.md) | A browser answered a read with a service token from its cache | fixed |
| [314](bug-314-a-dead-connection-keeps-a-key.md) | One forgotten connection to an issuer kept a withdrawn key valid | fixed |
| [315](bug-315-direct-fails-in-a-browser.md) | With `direct`, the TypeScript client could do nothing in a browser | fixed |
| [316](bug-316-empty-arguments-left-out.md) | A call's answer left out a follow-up's empty arguments or value | fixed |
| [321](bug-321-old-objects-in-no-list.md) | A recovery's report sent the operator after recent creations, when old objects were lost unlisted | fixed |
| [322](bug-322-a-restore-without-room-never-ends.md) | A restore that overlapped large deploys could never be finished | fixed |
| [323](bug-323-python-keeps-dead-connections.md) | With one URL, the Python client failed for minutes after its idle connections were forgotten | fixed |
| [324](bug-324-a-hint-names-no-flag.md) | `follow-ups drop` and `retry` advised a flag that they do not have | fixed |
| [325](bug-325-recover-says-no-voter-answers.md) | `fletch recover` said that no voter answers while it fetched from two | fixed |
| [327](bug-327-a-recovery-undoes-a-delete.md) | A recovery undid a delete that a lost bucket had recorded | fixed |
| [329](bug-329-a-handover-restarts-a-recovery.md) | On slow links, handovers make a recovery start again and again | **open** |
| [326](bug-326-no-join-token-after-a-large-region.md) | No join token after the loss of a region with half of the proxies | fixed |
| [330](bug-330-a-start-with-another-url.md) | A start with another `--advertise-url` got a certificate that did not fit its URL | fixed |
| [331](bug-331-an-expired-token-keeps-its-name.md) | An expired token kept its name | fixed |
| [332](bug-332-a-gone-proxy-hands-over.md) | `leave` said that a proxy which had gone was handing everything over | fixed |
| [333](bug-333-an-issuer-moves-its-keys.md) | A withdrawn key stayed valid if its issuer had moved its keys to another URL | fixed |
| [334](bug-334-a-cut-off-proxy-refuses-a-new-join-token.md) | A proxy that was cut off refused a confirmed join token for good | fixed |
| [337](bug-337-go-keeps-dead-connections.md) | With one URL, the Go client failed for 150 s after its idle connections were forgotten | fixed |
| [338](bug-338-python-keeps-dead-connections-beside-a-live-one.md) | The Python client kept its dead connections while one other lived | fixed |
| [339](bug-339-a-dead-connection-stops-traces.md) | One forgotten connection to a collector stopped all traces | fixed |
| [328](bug-328-a-third-region-is-refused-across-a-cut.md) | While two regions could not reach each other, a third was refused objects that it could reach | fixed |
| [335](bug-335-erased-voters-revive-a-leader.md) | Voters that had erased their replicas, and were planned again, confirmed the stale reads of a frozen leader | fixed |
| [341](bug-341-late-heartbeats-leave-a-watch-live.md) | A watch stayed live while its heartbeats fell further and further behind | fixed |
| [342](bug-342-an-operation-spans-a-cut.md) | While two regions cannot reach each other, a third cannot run an operation on objects from both | **open** |
| [336](bug-336-a-survivor-is-removed-during-its-recovery.md) | During a recovery, an unforced remove or a rejoin shut out the only survivor | fixed |
| [340](bug-340-a-survivor-restarts-during-its-recovery.md) | A survivor that restarted during a recovery was given up, with all its objects | fixed |
| [343](bug-343-one-clock-replaces-a-live-token.md) | With one clock ahead and one voter down, a new token took the name of a live one | fixed |
| [344](bug-344-an-uncommitted-reclaim-loses-objects.md) | A recovery took a deposed leader's uncommitted reclaims for deletes | fixed |
| [346](bug-346-a-refused-recovery-hides-its-first-shelves.md) | A recovery that was refused for one shelf did not say that it had given up others | fixed |
| [345](bug-345-a-retirement-waits-for-a-recovery.md) | After clocks that were minutes ahead, a shelf stays retiring for as long as a recovery waits | **open** |
| [347](bug-347-a-word-for-one-shelf-drops-anothers-survivor.md) | `--assume-stopped` for one shelf gave up the survivor of another | fixed |
| [348](bug-348-a-voter-that-returns-late-is-dropped.md) | A voter that came up just after a recovery began was not awaited | fixed |
| [349](bug-349-a-hint-gives-up-another-survivor.md) | The advice for an unfenced shelf gave up the survivor of another | fixed |
