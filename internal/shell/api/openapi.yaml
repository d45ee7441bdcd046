openapi: 3.0.3
info:
  title: Fletch
  version: "1"
  description: |
    Every proxy serves this whole API, over HTTP/1.1, and small operations over HTTP/2 too. All operations on objects are strictly serializable.

    An error is a problem document whose `outcome` says what happened:

    - `rejected`: the operation ran and said no. That is final for its ID, and it had no effect.
    - `refused`: this attempt had no effect and never will.
    - `unknown`: it may have happened. After a 504 or a broken connection, send it again with the same ID.

    Go by `outcome`, and not by the status. A balancer or a browser may have sent a write twice, and passed on only the second answer. So a write
    that shows signs of either gets `unknown` in place of `refused`, with the same status and code, unless every copy would have been refused.
    So does a 503 or a 429 of any write with an `Idempotency-Key`, unless its sender rules copies out with `Fletch-No-Resend: HOST`, or sends `Fletch-Target` and checks `sure_for`.
    Without an `Idempotency-Key`, a write with such signs also gets that in place of `rejected`. docs/balancers.md has the signs, and `Fletch-No-Resend`.

    A request gets 400 if its route would ignore a part of it: an unknown, repeated or malformed query parameter, or a body where none is taken.
    Any request may have `Fletch-Target`, with its path and query as they were sent. It gets 400 if a server on the way has changed their meaning.
    A write may have `Fletch-Attempt: HOST WORD`, with the host and port that were dialled, in lower case, and a new random word. Only the proxy that advertises that address then runs it, and only one copy.
    In the minute after a restart it answers 503 with `run`, unless the header is `HOST WORD RUN`. Send a new attempt at once, and keep naming that run.
    Every GET route also answers HEAD. A request's line and headers have at most 64 KiB. Beyond 4 KiB, the connection is closed after the answer.

    An admin's command, which is any request that changes procedures, tokens, issuers, endpoints, membership or the like, takes an
    `Idempotency-Key` too. The same request with the same ID is carried out once, at whichever proxy and however late it arrives.
    It may get 400 if its ID is older than the last 256 commands. A repeated request for a token gets 410, since a secret is told once, and so does a repeated drop in bulk.
    Only `/v1/atlas/recover` and `confirm-disk`, which do not go through the atlas's leader, take no ID.

    Only the put or delete of one object takes `If-Match` or `If-None-Match`. Any other write that has one gets 400, as does any with `Content-Range`, and a read with `If-Match`.

    Bodies are JSON in valid UTF-8, with no name twice in one object. Unknown fields are errors.
    A token with prefixes may name only keys that start with one of them. The admin scope includes the others.
    The monitor scope allows only what is marked "any scope".

    A token may also be a user's JWT, from a registered issuer. It reaches only what is marked "or a user", and there only
    what the deployed modules allow. A user's body has at most 8 KiB, and her operation IDs are hers alone.
    Answers to a user have `Fletch-Time`, the cluster's time in milliseconds since 1970, by which her client should date those IDs.
    A service gets it with the answer of a read or an operation, from /v1/caller, and with a failure that its ID's date may have caused.
    From cluster version 2, every answer to a valid token has `Fletch-Epoch`, which belongs in the caller's next operation IDs.
    Every path answers a browser's preflight (OPTIONS), for the origins of /v1/cors.
security:
  - token: []
paths:
  /v1/objects/{key}:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/KeyInQuery"
      - $ref: "#/components/parameters/Timeout"
      - $ref: "#/components/parameters/Sent"
      - $ref: "#/components/parameters/Timing"
      - $ref: "#/components/parameters/Traceparent"
      - $ref: "#/components/parameters/Direct"
      - $ref: "#/components/parameters/Priority"
      - $ref: "#/components/parameters/LastResort"
    get:
      operationId: get
      summary: Read an object without moving it (scope read, or a user)
      responses:
        "200":
          description: The object.
          headers:
            ETag: {required: true, description: The version in quotes., schema: {type: string, pattern: '^"[0-9]+"$'}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [key, version, value]
                properties:
                  key: {$ref: "#/components/schemas/Key"}
                  version: {$ref: "#/components/schemas/Version"}
                  value: {$ref: "#/components/schemas/Value"}
        "304": {description: "`If-None-Match` has the object's ETag, and no other. A tag is good only in the cluster that gave it."}
        "404": {$ref: "#/components/responses/Absent"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unknown"}
    put:
      operationId: put
      summary: Give a key a value (scope write)
      parameters: &conditional
        - $ref: "#/components/parameters/ID"
        - {name: If-Match, in: header, description: 'One version, like "7" or W/"7", or * for any object that exists.', schema: {type: string}}
        - {name: If-None-Match, in: header, description: Only if the key is absent., schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Value"}
      responses: &written
        "200":
          description: Saved in two regions. The version is 0 after a deletion.
          headers:
            Idempotency-Key: {$ref: "#/components/headers/ID"}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [key, version]
                properties:
                  key: {$ref: "#/components/schemas/Key"}
                  version: {$ref: "#/components/schemas/Version"}
        "410": {$ref: "#/components/responses/Unknown"}
        "412": {$ref: "#/components/responses/Rejected"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unknown"}
    delete:
      operationId: delete
      summary: Make a key absent (scope write)
      parameters: *conditional
      responses: *written
  /v1/txn:
    post:
      operationId: txn
      summary: Read and write up to 16 keys atomically, on conditions
      description: Takes the scope write to put or delete, and read to get or to set a condition on any other key.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Sent"
        - $ref: "#/components/parameters/Timing"
        - $ref: "#/components/parameters/Traceparent"
        - $ref: "#/components/parameters/Direct"
        - $ref: "#/components/parameters/Priority"
        - $ref: "#/components/parameters/LastResort"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                if: {$ref: "#/components/schemas/Versions"}
                get: {$ref: "#/components/schemas/Keys"}
                put: {type: object, additionalProperties: {$ref: "#/components/schemas/Value"}}
                delete: {$ref: "#/components/schemas/Keys"}
      responses:
        "200":
          description: What get saw before the writes, and every key's version after them.
          headers:
            Idempotency-Key: {$ref: "#/components/headers/ID"}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [objects, versions]
                properties:
                  objects:
                    type: object
                    additionalProperties:
                      type: object
                      additionalProperties: false
                      required: [version, value]
                      properties:
                        version: {$ref: "#/components/schemas/Version"}
                        value: {nullable: true, description: Null for an absent key.}
                  versions: {$ref: "#/components/schemas/Versions"}
        "409": {$ref: "#/components/responses/Rejected"}
        "410": {$ref: "#/components/responses/Unknown"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unknown"}
  /v1/call/{procedure}:
    post:
      operationId: call
      summary: Run a procedure atomically on up to 16 objects (scope call, or a user)
      description: |
        The procedure gets its objects in the order write, then read. No key may be named twice.
        For a service token, versions also has the keys that the procedure has found with ctx.need.
        A call is rejected after a million steps or 50 ms of processor time. One that takes over 0.3 ms
        may wait for its turn, and while it does, more like it may be refused with 429.
      parameters:
        - {name: procedure, in: path, required: true, example: shop.hold, schema: {type: string}}
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Sent"
        - $ref: "#/components/parameters/Timing"
        - $ref: "#/components/parameters/Traceparent"
        - $ref: "#/components/parameters/Direct"
        - $ref: "#/components/parameters/Priority"
        - $ref: "#/components/parameters/LastResort"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                write: {$ref: "#/components/schemas/Keys"}
                read: {$ref: "#/components/schemas/Keys"}
                args: {nullable: true, description: Any JSON up to 256 KiB.}
      responses:
        "200":
          description: The procedure's result, and every key's version afterwards.
          headers:
            Idempotency-Key: {$ref: "#/components/headers/ID"}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [result, versions]
                properties:
                  result: {nullable: true}
                  versions: {$ref: "#/components/schemas/Versions"}
                  now: {$ref: "#/components/schemas/Now"}
                  region: {$ref: "#/components/schemas/Region"}
                  follow_ups: {$ref: "#/components/schemas/FollowUps"}
        "409": {$ref: "#/components/responses/Rejected"}
        "410": {$ref: "#/components/responses/Unknown"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unknown"}
  /v1/objects:
    get:
      operationId: list
      summary: List keys by prefix, in pages (scope read)
      description: |
        A listing is no snapshot. From its first page to the one whose `next` is empty, it has once, in ascending
        order, every key that existed throughout, and no key that was absent throughout. Each value is one that
        its key had while the page was made. A token gets two pages at a time from a proxy, and further ones wait.
      parameters:
        - {name: prefix, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: after, in: query, allowEmptyValue: true, description: The last page's next., schema: {type: string}}
        - {name: limit, in: query, description: A page with values has at most 1000., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - name: values
          in: query
          description: Add `objects`. The page then ends before its values pass 1 MiB, so ask for fewer keys if they are large.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: A page, which may be short or empty even if more follow.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [keys, next]
                properties:
                  keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
                  objects:
                    description: With `values`, one for each key.
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [key, version, value]
                      properties:
                        key: {$ref: "#/components/schemas/Key"}
                        version: {type: integer, minimum: 1}
                        value: {}
                  next: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/watch:
    get:
      operationId: watch
      summary: Stream the states of some keys (scope read, or a user)
      description: |
        For each key, the stream has only committed states, in their order. It may skip some, and always
        reaches the newest. The first is at least as new as every write that was acknowledged before the
        request was sent. There is no order between keys. Watching moves no object.

        | Event | Data | |
        |---|---|---|
        | `object` | `{"key", "version", "value"}` | an absent key has version 0 and no value |
        | `stale` | `{"key"}` | the proxy has been out of touch with the key's holder for up to 2 s, so the last state may be old |
        | `live` | `{"key"}` | it is in touch again |

        A stream sends a comment at least every second, with its age in milliseconds (`: 1003`). Take a longer silence for a
        broken connection, and events that are read seconds after their time for stale. The stream ends when its token expires or is revoked, when the proxy stops, and when the client
        has taken nothing for 10 s. A client then watches again, at any proxy.

        If the epoch is not 0, and whenever it changes, the stream tells it in a field of its own (`epoch: 3`), which is no event.

        ### What a client should do
        - Take 3 s without a heartbeat for a broken connection. But leave a request open for 9 s while you try the next proxy, since it may be waiting in line.
        - All that the proxy had at the time of a heartbeat has come before it.
        - Ask with `lease=true`, since a proxy that stands still cannot say `stale`. Take all keys for stale while no lease runs. If the stream took over 3 s to begin, do so for its first 2 s too. If leases keep arriving too late, start a new stream.
        - When a stream ends, take its keys for stale and watch again, at another proxy if you can. Skip a first state only if its version and its value are both unchanged.
        - A stream also ends when its proxy needs the room, when its user's rate cannot pay for its absent keys, and when a quiet one's client has been out of reach for 20 s. The next attempt tells why: only a 401 or a 403 is final.
        - If a key stays stale for seconds, try another proxy, or the same URL if you have only one, and less often each time. But stay while the stream still brings the first states of your keys, since a new one would begin with the same ones.

        ### Changes
        Ask with `changes=true`, and a stream may send a patch to a key's last state, in place of a whole new one. A hold in a block of 1,000 seats then takes 15 bytes, and not 430.
        Treat each change exactly as the `object` event that it stands for.

        ```
        event: object
        data: {"key":"b","version":3,"value":{"free":100,"map":"ff00"}}

        event: changes
        data: QRRXUS98ZRc
        ```

        The data is one change after another. A number has digits in base 47, the highest first. Those are the characters from `!` to `O`, but its last is from `P` to `~`. So `P` is 0, and `"P` is 47.

        | A change has | In the example, which watches `a` and `b` |
        |---|---|
        | the number of keys to skip. They are in the order of the query, without repeats. Begin at the first for each event, and go on after the one that changed | `Q`: 1, so it is `b` |
        | how much the version has grown | `R`: to 5 |
        | the number of edits | `R`: 2 |
        | for each edit, how many bytes of the old value to keep | `X`: 8, which is `{"free":` |
        | twice the number of bytes to add. They replace as many old ones, unless it is odd | `U`: 5, so add 2 |
        | only if it is odd, how many they replace | `S`: 3 |
        | those bytes | `98` |

        The second edit, `ZRc`, keeps 10 bytes and replaces one. The rest is kept, so the value is `{"free":98,"map":"ffc0"}`. Count bytes of UTF-8, in the value's text as the stream gave it.
        A key's first state in each stream is whole. So is any state for a client that has fallen 2 s behind.
      parameters:
        - name: key
          in: query
          description: Together with those in `keys`, a watch has 1 to 512.
          schema: {type: array, minItems: 1, maxItems: 512, items: {$ref: "#/components/schemas/Key"}}
        - name: keys
          in: query
          description: Groups of keys. `block/(1,2)@osaka` stands for `block/1@osaka` and `block/2@osaka`.
          schema: {type: array, minItems: 1, maxItems: 512, items: {type: string}}
        - name: changes
          in: query
          description: Lets the stream send `changes` events, which are patches to the last states, in place of whole ones. Their format is above.
          schema: {type: boolean}
        - name: lease
          in: query
          description: |
            Adds to each comment the stream's age until which its keys may be shown as live (`: 1003 2750`). Count towards that on your own
            clock, from the arrival of the answer's head. Until the first comment it is 2000. No pause or freeze of the proxy can then keep an old state live.
          schema: {type: boolean}
      responses:
        "200":
          description: Server-sent events, until the connection closes.
          content:
            text/event-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/where/{key}:
    get:
      operationId: where
      summary: Follow the arrows to a key's holder (scope read)
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/KeyInQuery"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: |
            The path follows the tree. The way is the proxies that an ordinary read has just come to, and is empty if
            that got no answer. Both have this proxy first and the holder last. An absent name has a holder too.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [holder, region, moves, path, way, exists]
                properties:
                  holder: {type: string}
                  region: {type: string}
                  moves: {type: integer}
                  path: {$ref: "#/components/schemas/Names"}
                  way: {$ref: "#/components/schemas/Names"}
                  exists: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: status
      summary: Describe the cluster (any scope)
      parameters:
        - {name: traffic, in: query, description: Adds the traffic of the last five minutes., schema: {type: boolean}}
        - {name: local, in: query, description: "Asks no other proxy, unless for `current`, and has complete false and no outages. It is for a command's `since`, `run` or `outage`.", schema: {type: boolean}}
        - {name: current, in: query, description: "The atlas has every change that was confirmed before the request. A proxy that cannot learn that from the atlas's leader answers 503.", schema: {type: boolean}}
        - {name: restart, in: query, description: "Asks the other voters, so that restart_strands has all that a restart would stop. Leaves out outages.", schema: {type: boolean}}
      responses:
        "200":
          description: The cluster as this proxy sees it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/procedures:
    get:
      operationId: listModules
      summary: List the modules of procedures (scope admin or deploy)
      parameters:
        - {name: removed, in: query, description: Includes those that have been removed., schema: {type: boolean}}
      responses:
        "200":
          description: The modules by name, without their sources.
          content:
            application/json:
              schema:
                type: object
                required: [modules]
                properties:
                  modules: {type: array, items: {$ref: "#/components/schemas/ModuleInfo"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/procedures/{module}:
    get:
      operationId: showModule
      summary: Show a module with its source (scope admin or deploy)
      parameters:
        - {name: module, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: version, in: query, description: "An earlier version, which may be of a module that has been removed.", schema: {type: integer}}
      responses:
        "200":
          description: The module. One that has been removed gives 404.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ModuleInfo"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeModule
      summary: Remove a module's procedures and its rules for users (scope admin or deploy)
      description: |
        A service token's retry of a call that has run still gets its outcome. The module's follow-ups fail when they are due,
        and wait to be retried or dropped. Its earlier versions are kept, for a rollback.
      parameters:
        - {name: module, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
      responses:
        "200":
          description: The version that stands for the removal. Removing it again changes nothing.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Module"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: deploy
      summary: Deploy a module of procedures (scope admin or deploy)
      description: |
        Calls that start after the answer run the new code or wait for it, on every proxy that was reachable.
        A source with no procedures and no rules, such as an empty one, is refused. So is one that gives `ctx.later`
        the literal name of a procedure which it lacks itself, or which another deployed module lacks.
      parameters:
        - {name: module, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string, description: "Starlark source of up to 256 KiB of UTF-8. For a module that loads other files, what `fletch bundle` prints."}
      responses:
        "200":
          description: The same source again keeps its version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Module"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/procedures/{module}/rollback:
    post:
      operationId: rollBack
      summary: Deploy the source of an earlier version again (scope admin or deploy)
      parameters:
        - {name: module, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: to, in: query, required: true, schema: {type: integer}}
        - name: from
          in: query
          description: The version that is to be replaced. If the module is at another, nothing changes and the answer is 400. Send it if `to` was chosen from a listing, which may have been old.
          schema: {type: integer, minimum: 1}
      responses:
        "200":
          description: The new version, since versions only rise. The same source again keeps its version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Module"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/proxies/{name}/leave:
    post:
      operationId: leave
      summary: Ask a proxy to hand everything over and exit (scope admin)
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - name: retire
          in: query
          description: Says that no proxy will take its place, so that its objects move to another shelf at once.
          schema: {type: boolean}
        - $ref: "#/components/parameters/Since"
      responses: &changed
        "200":
          description: The change has been agreed, and is carried out in the background.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [atlas_version, detail]
                properties:
                  atlas_version: {type: integer}
                  detail: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/proxies/{name}/remove:
    post:
      operationId: remove
      summary: Shut a dead proxy out for good (scope admin)
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: force, in: query, schema: {type: boolean}, description: Even if it is up or a stranded shelf may need its disk. The latter may lose writes.}
        - $ref: "#/components/parameters/Since"
      responses: *changed
  /v1/regions/{name}/drain:
    post:
      operationId: drain
      summary: Ask every proxy of a region to leave (scope admin)
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/Since"
      responses: *changed
  /v1/cluster-versions/{version}/raise:
    post:
      operationId: raiseVersion
      summary: Raise the cluster version, after which no proxy can go back to a release that lacks it (scope admin)
      description: It is refused unless every proxy is up and supports that version. The status shows when it is in use.
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses: *changed
  /v1/shelves/{id}/recover:
    post:
      operationId: recover
      summary: Revive a shelf whose majority is gone for good, at the risk of losing writes (scope admin)
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
        - {name: accept_data_loss, in: query, required: true, schema: {type: boolean, enum: [true]}}
        - name: assume_stopped
          in: query
          description: Swears that the missing voters have stopped. It is needed only if no voter is left by which to fence them, or while the status has the outage second_cluster. For a shelf that is being recovered already, it also gives up the survivors that are down now.
          schema: {type: boolean}
        - {name: review, in: query, description: Holds the recovery back until its plan is approved., schema: {type: boolean}}
        - $ref: "#/components/parameters/Since"
      responses: *changed
  /v1/recoveries/{id}/approve:
    post:
      operationId: approveRecovery
      summary: Let a recovery that is held for review publish its plan (scope admin)
      parameters:
        - {name: id, in: path, required: true, description: "The plan's number, which is that of its successor. If a newer plan has replaced it, the answer is 400.", schema: {type: integer, minimum: 1}}
      responses: *changed
  /v1/atlas/recover:
    post:
      operationId: recoverAtlas
      summary: Give an atlas that cannot elect a leader new voters, from the newest copy that any proxy has (scope admin)
      parameters:
        - name: assume_stopped
          in: query
          description: The names, with commas between, of all proxies that cannot answer. They are removed.
          schema: {type: string}
        - $ref: "#/components/parameters/Since"
        - {name: outage, in: query, description: "As that proxy's local status gave it. If it has restarted or heard a leader of the atlas since, or the status was another proxy's, the answer is 400. The timeout counts from that status.", schema: {type: string}}
      responses: *changed
  /v1/proxies/{name}/confirm-disk:
    post:
      operationId: confirmDisk
      summary: Tell a proxy that it runs on its own disk, which has not been restored since its shelves last served. Send this to that proxy (scope admin)
      description: A new cluster's first proxy waits for this too, after each start until the cluster has been in three regions. Confirm only one copy of its folder.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - name: run
          in: query
          description: The `run` of this proxy's status. If it has restarted since, the answer is 400. Without it, a request that is held up on its way confirms whichever disk it finds.
          schema: {type: string}
      responses: *changed
  /v1/shelves/{id}/recovery:
    get:
      operationId: recovery
      summary: Tell how the recovery of a shelf goes, or what it could not prove (scope admin)
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: Shelves that are lost at the same time are recovered together, and share one answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recovery"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens (scope admin)
      responses:
        "200":
          description: The tokens, without their secrets, which the cluster does not keep.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      summary: Make a token (scope admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, scopes]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                scopes: {type: array, minItems: 1, items: {type: string, enum: [read, write, call, monitor, deploy, admin]}}
                prefixes: {type: array, minItems: 1, items: {type: string}, description: The beginnings of the only keys that it may touch.}
                procedures: {type: array, minItems: 1, items: {type: string}, example: [shop.hold, tally.*], description: "The only ones that it may call. With the scope deploy, `merch.*` is a module that it may deploy, if the source is confined to its prefixes."}
                rate: {$ref: "#/components/schemas/Rate"}
                connections: {$ref: "#/components/schemas/Connections"}
                ttl: {type: string, example: 720h}
      responses: &minted
        "200":
          description: The token with its secret, which is told only this once.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Token"}, {required: [secret]}]
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: Revoke a token (scope admin)
      description: |
        It is confirmed once most proxies have it on disk and every shelf has logged it. While a shelf is stranded it takes effect
        all the same, and the answer is 504 with unreached_shelves. The last admin token that never expires cannot be revoked.
      parameters: &named
        - {name: name, in: path, required: true, schema: {type: string}}
      responses: *changed
  /v1/follow-ups:
    get:
      operationId: listFollowUps
      summary: Count follow-ups, and list those of one state in the order in which they are due (scope admin)
      description: A listing is no snapshot. It may miss a follow-up whose carrier is moving, and it names the shelves that did not answer.
      parameters:
        - name: state
          in: query
          description: One that is late is pending too, and has been due for over five seconds.
          schema: {type: string, enum: [pending, late, failed], default: pending}
        - {name: key, in: query, description: Only the calls that name this key. The counts are still of all. It needs cluster version 2., schema: {type: string}}
        - {name: after, in: query, allowEmptyValue: true, description: The last page's next., schema: {type: string}}
        - {name: limit, in: query, description: 0 gives only the counts., schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: A page, which may be short even if more follow, and the counts of the whole cluster.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [pending, late, failed, follow_ups, next, unanswered]
                properties:
                  pending: {type: integer}
                  late: {type: integer}
                  failed: {type: integer}
                  follow_ups: {$ref: "#/components/schemas/FollowUps"}
                  next: {type: string}
                  unanswered: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: dropFollowUps
      summary: Remove all follow-ups of one state for good (scope admin)
      description: |
        Every shelf goes once through its own, until the time is up. That may miss one whose carrier is moving, and take some that are made meanwhile.
        A repeat with the same `Idempotency-Key` gets 410, and drops nothing. With one, it needs a quorum of the atlas. It needs cluster version 2.
      parameters:
        - {name: state, in: query, required: true, schema: {type: string, enum: [pending, late, failed]}}
        - {name: for, in: query, description: Only those for this procedure or endpoint., schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: How far it has come.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [dropped, unfinished]
                properties:
                  dropped: {type: integer, description: It may be too low after a failover.}
                  unfinished: {type: array, items: {type: integer}, description: The shelves that may have more. At cluster version 2 that is all of them.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/follow-ups/{id}:
    get:
      operationId: followUpOutcome
      summary: Tell what became of a scheduled call (scope admin)
      description: The answer is 404 unless it has run, and 410 once receipts as old as its due time have expired, or were lost with a shelf.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, description: The call's first key., schema: {$ref: "#/components/schemas/Key"}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: It has run.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rejected, result, versions]
                properties:
                  rejected: {type: boolean}
                  detail: {type: string}
                  result: {nullable: true}
                  versions: {type: array, items: {$ref: "#/components/schemas/Version"}, description: In the order of its keys.}
                  now: {$ref: "#/components/schemas/Now"}
                  region: {$ref: "#/components/schemas/Region"}
                  follow_ups: {$ref: "#/components/schemas/FollowUps"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: dropFollowUp
      summary: Remove a follow-up for good (scope admin)
      parameters: &carried
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: carrier, in: query, required: true, description: As the listing shows it., schema: {type: string}}
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Timeout"
      responses: &stepped
        "200": {description: That has been saved in two regions.}
        "409": {$ref: "#/components/responses/Rejected"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/follow-ups/{id}/retry:
    post:
      operationId: retryFollowUp
      summary: Have a follow-up that has failed, or waits for its next try, start afresh (scope admin)
      parameters: *carried
      responses: *stepped
  /v1/endpoints:
    get:
      operationId: listEndpoints
      summary: List the endpoints to which procedures may send messages (scope admin)
      responses:
        "200":
          description: The endpoints, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [endpoints]
                properties:
                  endpoints: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/endpoints/{name}:
    put:
      operationId: putEndpoint
      summary: Register or change an endpoint (scope admin)
      description: |
        Messages are POSTed to its URL, signed as Standard Webhooks describes. Without a secret, a new endpoint gets one
        and an old one keeps its own. A secret that is replaced signs too for another day.
      parameters: *named
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Endpoint"}
      responses:
        "200":
          description: The endpoint with its secret.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Endpoint"}, {required: [name, secret]}]
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeEndpoint
      summary: Remove an endpoint (scope admin)
      description: Its messages are still tried, and in the end fail.
      parameters: *named
      responses: *changed
  /v1/feeds:
    get:
      operationId: listFeeds
      summary: List the change feeds that have keys which the token may read (scope read or admin)
      responses:
        "200":
          description: The feeds.
          content:
            application/json:
              schema:
                type: object
                required: [feeds]
                properties:
                  feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feed-time:
    get:
      operationId: feedTime
      summary: Tell the date that a change gets now (scope read or admin)
      responses:
        "200":
          description: The date, from which to count a start like "two hours ago".
          content:
            application/json:
              schema: {type: object, required: [now], properties: {now: {type: string, format: date-time}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{name}:
    put:
      operationId: putFeed
      summary: Create a change feed, or change its limits (scope admin)
      description: It answers once every shelf has the feed, so every operation that begins afterwards is in it.
      parameters: *named
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Feed"}
      responses:
        "200":
          description: The feed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Feed"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeFeed
      summary: Remove a change feed, and all that it has kept (scope admin)
      parameters: *named
      responses: *changed
  /v1/feeds/{name}/read:
    post:
      operationId: readFeed
      summary: Read a page of a change feed (scope read or admin; a snapshot needs admin)
      description: |
        It only reads, and is a POST because a large cluster's cursor is too long for a URL. Give either a cursor, or `from`
        and perhaps `prefix`, `key`, `share` and `shares`, which the cursors then remember. The first page has no changes.

        With a time for `from`, send your own clock in the header `Fletch-Clock`, in milliseconds since 1970 and anew in each attempt.
        If that is over 2 s ahead of the cluster's, the start is earlier by as much, and by 2 s more.
      parameters: *named
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                cursor: {type: string}
                from: {type: string, description: "`snapshot`, `oldest`, `now`, or a time in the form of RFC 3339."}
                prefix: {type: string}
                key: {type: string}
                share: {type: integer, minimum: 0}
                shares: {type: integer, maximum: 1024, description: Deals the keys out to so many consumers.}
                wait_ms: {type: integer, default: 0, description: How long to wait for a change. Half of the request's timeout is the most.}
                max_bytes: {type: integer, maximum: 16777216, description: About the most bytes of keys and values. By default 4 MiB or else what the consumer reads in a second if that is more.}
                previous_values: {type: boolean}
                from_leaders: {type: boolean, description: Lets only each shelf's holder say that there is no more. A page that is caught up then has all that was confirmed before its request.}
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FeedPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures:
    get:
      operationId: listErasures
      summary: Ask every proxy how far it has come with the erasures (scope admin)
      parameters:
        - {name: key, in: query, schema: {type: string}, description: Also asks for this key's `last_version`.}
      responses:
        "200":
          description: The erasures that some proxy has yet to do. A proxy has done those whose IDs are at most its `done`.
          content:
            application/json:
              schema:
                type: object
                required: [atlas_version, under_way, proxies]
                properties:
                  atlas_version: {type: integer}
                  last_version: {type: integer, description: "No value that the key has had is beyond it, and all later ones are. The key may be absent."}
                  under_way: {type: array, items: {$ref: "#/components/schemas/Erasure"}}
                  proxies:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, done: {type: integer}, absent: {type: boolean}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: beginErasure
      summary: Rid all proxies and feeds of a deleted key's values (scope admin)
      description: It does not delete the key. `fletch erase` does both.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Erasure"}
      responses:
        "200":
          description: The erasure has begun.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Erasure"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restarts:
    get:
      operationId: listRuns
      summary: Ask every proxy which run of its process it is in (scope admin)
      responses:
        "200":
          description: One for each proxy.
          content:
            application/json:
              schema: {type: object, required: [runs], properties: {runs: {type: array, items: {$ref: "#/components/schemas/Run"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: restart
      summary: Have a proxy try once to step aside and execute itself anew, which rids its memory of erased values (scope admin)
      description: It does so only if it is still in that run, every other proxy runs, and the cluster has settled. Ask again until its run has changed.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Run"}
      responses:
        "200":
          description: The proxy's state before this try has ended.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/join-tokens:
    post:
      operationId: createJoinToken
      summary: Make a token with which proxies can join (scope admin)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ttl: {type: string, default: 1h, description: At most 168h.}
      responses: *minted
  /v1/caller:
    get:
      operationId: caller
      summary: Whom the token names (any scope, or a user)
      responses:
        "200":
          description: A user, or a service token.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                properties:
                  sub: {type: string, description: "What {sub} stands for in a rule, and so in her keys."}
                  claims: {type: object, additionalProperties: {type: string}}
                  token: {type: string, description: A service token's name.}
                  expires: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Problem"}
  /v1/progress:
    get:
      operationId: progress
      summary: Whether this proxy answers, and how much of a large body it has received
      security: []
      description: Clients ask this while they wait, to tell a slow link or a busy cluster from a silent proxy.
      parameters:
        - {name: id, in: query, schema: {type: string}, description: The Idempotency-Key of a request that is under way.}
      responses:
        "200":
          description: The proxy is there.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [received]
                properties:
                  received: {type: integer, description: "Bytes of that request's body. It is 0 before 8 KiB have come, and again once all have."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/issuers:
    get:
      operationId: listIssuers
      summary: List the issuers of users' JWTs (scope admin)
      responses:
        "200":
          description: The issuers.
          content:
            application/json:
              schema:
                type: object
                required: [issuers]
                properties:
                  issuers: {type: array, items: {$ref: "#/components/schemas/Issuer"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/issuers/{name}:
    put:
      operationId: putIssuer
      summary: Register an issuer, or replace it, on every proxy that is up (scope admin)
      description: |
        Its keys are fetched now, and the request is refused if that fails. It may also be refused if the issuers change
        meanwhile: then ask again. Each of its users gets a rate of 20 and 16 connections, unless it says otherwise.
        No two issuers have the same namespace, so only one can have none.
      parameters: *named
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/IssuerSpec"}
      responses:
        "200":
          description: The issuer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Issuer"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeIssuer
      summary: Stop accepting an issuer's tokens, on every proxy that is up (scope admin)
      parameters: *named
      responses: *changed
  /v1/authority:
    get:
      operationId: authorities
      summary: The certificate authority, the next during a rotation, and who may have their keys (scope admin)
      responses: &authorities
        "200":
          description: The authorities.
          content:
            application/json:
              schema:
                type: object
                required: [current]
                properties:
                  current: {$ref: "#/components/schemas/Authority"}
                  next: {$ref: "#/components/schemas/Authority"}
                  keeper_names: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/authority/rotation:
    post:
      operationId: beginRotation
      summary: Ask for a next authority, unless there is one (scope admin)
      responses: *authorities
  /v1/authority/rotation/{id}:
    delete:
      operationId: cancelRotation
      summary: Drop the next authority, and the join tokens that pin it (scope admin)
      parameters: &nextAuthority
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}, description: The next authority's id.}
      responses: *authorities
  /v1/authority/rotation/{id}/finish:
    post:
      operationId: finishRotation
      summary: Make the next authority the only one, and revoke the join tokens that pin the old (scope admin)
      parameters: *nextAuthority
      responses: *authorities
  /v1/authority/keepers:
    put:
      operationId: nameKeepers
      summary: Say which proxies may have the authorities' keys (scope admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [proxies]
              properties:
                proxies: {type: array, items: {type: string}, description: An empty list lets the cluster choose.}
      responses: *authorities
  /v1/cors:
    get:
      operationId: getCORS
      summary: The origins whose pages may call from a browser (scope admin)
      responses: &cors
        "200":
          description: The origins.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CORS"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setCORS
      summary: Replace those origins (scope admin)
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CORS"}
      responses: *cors
  /v1/cuts/{id}:
    parameters:
      - &backupID {name: id, in: path, required: true, schema: {type: string}, description: "Chosen by the caller, of up to 64 of A-Z a-z 0-9 _ -."}
    put:
      operationId: keepCut
      summary: Announce a backup's cut, or keep it for another minute (scope admin)
      description: The first step of `fletch backup`. The list of shelves is final only in an answer that was asked for after all of them had a part.
      parameters:
        - {name: secrets, in: query, schema: {type: boolean}, description: Whether the setup has the endpoints' secrets.}
      responses:
        "200":
          description: The cut.
          content:
            application/json:
              schema:
                type: object
                required: [number, at, in_ms, shelves, setup]
                properties:
                  number: {type: integer, description: It changes if the cut had expired.}
                  at: {type: string, format: date-time}
                  in_ms: {type: integer}
                  cluster_version: {type: integer, description: The highest that anything in the cut may be of.}
                  spoiled: {type: string, description: "Why it cannot be completed, if it cannot."}
                  shelves:
                    type: array
                    items:
                      type: object
                      required: [id, urls]
                      properties:
                        id: {type: integer}
                        urls: {type: array, items: {type: string}, description: "Of its replicas, in the order in which to ask them."}
                  setup: {$ref: "#/components/schemas/Setup"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: endCut
      summary: Free what the proxies keep for a cut (scope admin)
      responses:
        "200": {description: There is now no such cut.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/parts:
    get:
      operationId: getPart
      summary: A shelf's part of a cut, from one of its replicas (scope admin)
      parameters:
        - {name: cut, in: query, required: true, schema: {type: integer}, description: The cut's number.}
        - {name: shelf, in: query, required: true, schema: {type: integer}}
        - {name: from, in: query, schema: {type: integer}, description: The position of a page's first entry. Without it the answer is the part's summary.}
      responses:
        "200":
          description: In an encoding that only `fletch backup` of the same release need read.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/{id}:
    parameters: [*backupID]
    put:
      operationId: beginRestore
      summary: Close a new, empty cluster for a restore, or learn how far that has got (scope admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                cluster_version: {type: integer, description: That of the cluster that was backed up. One at a lower version refuses the restore.}
                highest_version: {type: integer, description: Every version in the cluster will be far above it.}
                used_ids:
                  type: object
                  description: The dates of the operation IDs that will get 410, in milliseconds.
                  properties:
                    through: {type: integer}
                    later: {type: array, items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}}
                    epoch: {type: string, pattern: "^[0-9]+$", description: "If the cluster had recovered a shelf: IDs of earlier epochs get 410 too."}
                regions: {type: array, items: {type: string}, description: Those that keys may name.}
                setup: {$ref: "#/components/schemas/Setup"}
      responses: &restore
        "200":
          description: The restore.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Restore"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/{id}/objects:
    parameters: [*backupID]
    post:
      operationId: restoreObjects
      summary: Load objects, while the restore's stage is loading (scope admin)
      description: A key that has been loaded is left as it is, so a request may be repeated.
      requestBody:
        required: true
        description: Up to 8 MiB of JSON lines, as docs/backup.md describes them.
        content:
          application/jsonl: {}
      responses:
        "200": {description: They have all committed.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/{id}/finish:
    parameters: [*backupID]
    post:
      operationId: finishRestore
      summary: Add the setup, and open the cluster with the objects that it has been sent (scope admin)
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Setup"}
      responses: *restore
  /healthz:
    get:
      operationId: healthz
      summary: Whether the process answers
      security: []
      responses:
        "200": {description: It does.}
        4XX: {$ref: "#/components/responses/Refused"}
  /readyz:
    get:
      operationId: readyz
      summary: Whether the proxy can take operations, does not divert its clients, and some shelf serves
      security: []
      responses:
        "200": {description: It can.}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics (any scope)
      responses:
        "200": {description: The metrics.}
        default: {$ref: "#/components/responses/Problem"}
  /debug/pprof/{profile}:
    get:
      operationId: profile
      summary: A profile of the Go runtime (scope admin)
      parameters:
        - {name: profile, in: path, required: true, example: heap, schema: {type: string}}
      responses:
        "200": {description: The profile.}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        default: {description: An error of pprof.}
  /ca.pem:
    get:
      operationId: trustFile
      summary: The certificate authorities that clients should trust
      security: []
      responses:
        "200": {description: "One certificate in PEM, or two during a rotation."}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: openapi
      summary: This document
      security: []
      responses:
        "200": {description: The document.}
        4XX: {$ref: "#/components/responses/Refused"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A service token, or a user's JWT."}
  parameters:
    Key:
      name: key
      in: path
      required: true
      description: The key, as it is or percent-encoded. The path is never cleaned.
      schema: {$ref: "#/components/schemas/Key"}
    Since:
      name: since
      in: query
      description: |
        The `atlas_version` of a status that was read just before: with `current`, or for a recovery of the atlas with `local` alone.
        The command gets 400 if it would put out a proxy that has joined since, or recover a shelf or an atlas that has changed since.
        So does the recovery of a shelf if the atlas has elected a leader since. Without it, a request that is held up on its way counts as asked for when it arrives.
      schema: {type: integer}
    KeyInQuery:
      name: key
      in: query
      description: The key, if the path has none, as in /v1/objects/?key=K. Prefer this, since a server in between may merge slashes or resolve dots in a path.
      schema: {$ref: "#/components/schemas/Key"}
    ID:
      name: Idempotency-Key
      in: header
      description: |
        The operation ID, a UUIDv7; without the header the proxy makes one up, and a blank one gets 400.
        Unless the last `Fletch-Epoch` was 0, add a dot and that epoch, as in `UUID.3`. An ID of an earlier epoch, or of none, gets 410
        with the code `old_epoch` on objects that a recovery has revived. A retry keeps the whole text.
        The same request with the same ID, at any proxy, gets the first outcome again. From cluster version 2, equal JSON is the same
        request, whatever its white space, escapes, order of names and forms of numbers. Numbers are equal if their exact values are.
      schema: {type: string}
    Timeout:
      name: Fletch-Timeout
      in: header
      description: The longest wait, up to 1m, of which a full proxy spends at most half before it starts the request. The time in which the body arrives counts, and one that is too late gets 408. An attempt ends sooner if its objects are known to be out of reach.
      schema: {type: string, default: 10s}
    Sent:
      name: Fletch-Sent
      in: header
      description: |
        When this attempt was sent, in milliseconds on the cluster's clock. Take the Fletch-Time of your last 200 answer to a read or an
        operation, and add the time since you sent that request. Leave it out if you have had none for ten minutes, and never send your own clock.
        Without it, or if it is over 2 s old, the answer waits for proof that its shelf has not been given up. That takes a round trip to the farthest voter of the proxy's own shelf.
      schema: {type: integer, minimum: 1}
    Priority:
      name: Fletch-Priority
      in: header
      description: |
        Lowers the request's priority under overload, and never raises it. A call has the priority that its module
        declares. Anything else is normal if it writes, and otherwise low.
      schema: {$ref: "#/components/schemas/Priority"}
    LastResort:
      name: Fletch-Last-Resort
      in: header
      description: |
        Any value says that every proxy which the client knows has failed this request. A holder that diverts its
        clients with 503 then lets the request wait for its turn. Send it on no other attempt.
      schema: {type: string}
    Traceparent:
      name: traceparent
      in: header
      description: |
        A W3C trace context, which tracestate may accompany. If it is sampled, a proxy that has a collector adds the
        operation's spans to that trace, up to a limit a second. The answer to any traced request has the trace's ID
        in Fletch-Trace.
      schema: {type: string}
    Timing:
      name: Fletch-Timing
      in: header
      description: Any value asks for a Server-Timing header, with travel, queue, gather, commit, total and, for a service token, the holder.
      schema: {type: string}
    Direct:
      name: Fletch-Direct
      in: header
      description: |
        Any value, with a service token, asks for a Fletch-Holder header: the URL of the proxy that held the objects.
        It is left out if that proxy is in another region, or has no room for more clients. Any proxy serves any
        key, but the holder does so at less cost.
      schema: {type: string}
  headers:
    ID: {required: true, description: The operation ID., schema: {type: string}}
  responses:
    Problem:
      description: An error.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Rejected:
      description: The operation ran and said no.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}, {required: [versions], properties: {outcome: {enum: [rejected, unknown]}}}]
    Absent:
      description: The key is absent. This answer is a read like any other, and as exact.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}, {properties: {code: {enum: [absent]}, outcome: {enum: [refused]}}}]
    Refused:
      description: The request or its token is at fault (400, 401, 403, 404, 408, 413, 422).
      content: &refusal
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}, {properties: {outcome: {enum: [refused, unknown]}}}]
    Later:
      description: This proxy or an object's holder is overloaded, or memory is short (429). Retry-After is then the request's turn, at this proxy. Or the caller is over its own rate or connections (429). Or an object is out of reach (503), and another proxy may do better. A proxy that is stopping, or that needs all its time for the hot objects that it holds, says to retry after 0 s, at another (503).
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content: *refusal
    Unknown:
      description: It may have happened (504, 500), or the ID is too old to tell (410).
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}, {properties: {outcome: {enum: [unknown]}}}]
  schemas:
    Erasure:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        id: {type: integer, readOnly: true}
        key: {type: string}
        through_version: {type: integer, description: "That of its delete, as a feed tells it. Later values stay. One that the key has yet to reach, or 0, stands for all that it has had. It is refused while the key has such a value."}
    Run:
      type: object
      additionalProperties: false
      required: [proxy]
      properties:
        proxy: {type: string}
        run: {type: string, description: It is left out if the proxy is silent or of an earlier release.}
        silent: {type: boolean, readOnly: true}
        obstacle: {type: string, readOnly: true, description: Why it has not restarted when it was last asked to.}
    Feed:
      type: object
      additionalProperties: false
      properties:
        name: {type: string, readOnly: true}
        prefix: {type: string, description: It never changes.}
        keep_seconds: {type: integer, minimum: 10, description: A day in a new feed.}
        max_bytes: {type: integer, minimum: 1048576, description: Of each proxy's disk. 1 GiB in a new feed.}
    FeedPage:
      type: object
      required: [cursor, snapshot, caught_up, changes]
      properties:
        cursor: {type: string}
        snapshot: {type: boolean, description: The changes are objects of a snapshot. That is whole at the first page without this.}
        caught_up: {type: boolean}
        unreached_shelves: {type: array, items: {type: integer}, description: Their changes come in later pages.}
        gaps:
          type: array
          description: Changes that the consumer will not get. The cursor is after them.
          items:
            type: object
            required: [shelf, reason]
            properties:
              shelf: {type: integer, description: It is 0 if the read has started at a time from before the feed.}
              reason: {type: string, enum: [dropped, recovered, rewound]}
              operations: {type: integer}
        changes:
          type: array
          description: Those of one operation are together. Those of one key may be out of order if it has moved.
          items:
            type: object
            required: [key, version]
            properties:
              key: {type: string}
              version: {type: integer, description: "It grows with each change to the key, deletes included."}
              previous: {type: integer, description: "The version that it replaces, or 0 if the key was absent."}
              value: {}
              deleted: {type: boolean}
              erased: {type: boolean}
              previous_value: {}
              operation: {type: string}
              parts: {type: integer, description: How many changes of that operation this consumer gets.}
              at: {type: string, format: date-time}
              procedure: {type: string}
              module_version: {type: integer}
    Authority:
      type: object
      required: [id, certificate, fingerprint, keepers, key_lost]
      properties:
        id: {type: integer}
        certificate: {type: string, description: PEM. It is empty until a keeper has made the key.}
        fingerprint: {type: string, description: The certificate's SHA-256.}
        began: {type: string, format: date-time}
        key_lost: {type: boolean}
        keepers:
          type: array
          description: All proxies on whose disks the key may be.
          items:
            type: object
            required: [name, region, key, state]
            properties:
              name: {type: string}
              region: {type: string}
              key: {type: string, enum: [fetching, keeping, dismissed]}
              state: {type: string, enum: [up, down, absent, leaving, removed]}
    Setup:
      type: object
      description: What operators have put into a cluster, apart from its members.
      properties:
        modules: {type: array, items: {type: object, required: [module, source]}}
        tokens: {type: array, items: {type: object, required: [name, scopes, sha256]}}
        issuers: {type: array, items: {type: object, required: [name, issuer, audiences, jwks]}}
        origins: {type: array, items: {type: string}}
        endpoints:
          type: array
          items:
            type: object
            required: [name, url]
            properties:
              former_secrets: {type: array, maxItems: 8, items: {type: object, required: [secret, until]}, description: Those that were replaced. Each signs until its time.}
    Restore:
      type: object
      required: [id, stage, version]
      properties:
        id: {type: string}
        stage: {type: string, enum: [closing, loading, restored], description: The cluster serves nothing in the first two.}
        version: {type: integer, description: The one that every restored object starts with.}
        absent_regions: {type: array, items: {type: string}, description: Those that keys name and that have no proxy.}
        kept: {type: array, items: {type: string}, description: The records of the setup that gave way to the cluster's own.}
    Key:
      type: string
      maxLength: 256
      pattern: "^[A-Za-z0-9_.:/-]+(@[A-Za-z0-9_.:/-]+)?$"
      description: An @region at the end says where the object is born.
    Keys: {type: array, maxItems: 16, uniqueItems: true, items: {$ref: "#/components/schemas/Key"}}
    Value: {description: "Any JSON but null, up to 256 KiB without its white space, and nested up to 200 deep. Numbers are kept as written."}
    Version: {type: integer, minimum: 0, description: 0 means absent. A key's version never repeats.}
    Versions: {type: object, additionalProperties: {$ref: "#/components/schemas/Version"}}
    Name: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}
    Names: {type: array, items: {type: string}}
    Priority: {type: string, enum: [high, normal, low]}
    Rates: {type: object, additionalProperties: {type: number}}
    Problem:
      type: object
      additionalProperties: false
      required: [title, status, code, outcome, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [rejected, condition_failed, invalid, unauthorized, forbidden, absent, no_procedure, not_found, wrong_method, misdirected,
                 too_slow, too_large, id_reused, overloaded, rate_limited, out_of_memory, unavailable, snapshot_expired, too_old, old_epoch, internal, timed_out]
        outcome: {type: string, enum: [rejected, refused, unknown]}
        detail: {type: string, minLength: 1}
        error: {type: boolean, description: The rejection is for an error in the procedure and not by its reject().}
        now: {$ref: "#/components/schemas/Now"}
        region: {$ref: "#/components/schemas/Region"}
        sure_for: {type: string, description: "With a write's refusal: the host and port to which its client must have sent it for `refused` to be true of every copy, or * for any."}
        sure_within_ms: {type: integer, description: "With `sure_for`, for a write with `Fletch-Attempt`: the refusal is true of every copy only if the attempt was sent less than this long ago."}
        run: {type: string, description: What `Fletch-Attempt` must end with at this proxy.}
        id: {type: string, description: The operation ID.}
        unreached_shelves: {type: array, items: {type: integer}, description: The shelves that keep a revocation from being confirmed.}
        versions: {$ref: "#/components/schemas/Versions"}
    Now: {type: integer, description: What ctx.now was. Only if the call used its ctx and never for a user.}
    Region: {type: string, description: What ctx.region was. It comes with now.}
    FollowUps: {type: array, items: {$ref: "#/components/schemas/FollowUp"}}
    FollowUp:
      description: A call for later, which has a procedure, or a message, which has an endpoint.
      type: object
      additionalProperties: false
      required: [id, due]
      properties:
        id: {type: string, description: A call's ctx.id or a message's webhook-id.}
        due: {type: string, format: date-time}
        procedure: {type: string}
        write: {$ref: "#/components/schemas/Keys"}
        read: {$ref: "#/components/schemas/Keys"}
        args: {nullable: true}
        allowance: {type: integer, description: The most calls that may descend from it and be pending at once.}
        endpoint: {type: string}
        value: {nullable: true}
        carrier: {type: string, description: The object that it travels with. This and the rest are only in a listing.}
        failed: {type: boolean}
        tries: {type: integer}
        error: {type: string}
        retry_at: {type: string, format: date-time}
    Endpoint:
      type: object
      additionalProperties: false
      required: [url]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        url: {type: string, description: HTTPS. Plain HTTP only on the loopback interface.}
        ca: {type: string, description: In PEM the only authorities that may vouch for its certificate.}
        secret: {type: string, description: whsec_ and 24 to 64 bytes in base64.}
    Recovery:
      type: object
      additionalProperties: false
      required: [shelves, successor, done, awaited_shelves, awaited_proxies, revived, absent, lost, rebuilt_buckets]
      properties:
        shelves:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, survivor, term, index]
            properties:
              id: {type: integer}
              survivor: {type: string, description: The proxy whose log stood in for the shelf. Empty if there was none.}
              term: {type: integer}
              index: {type: integer}
              inherited_from: {type: array, items: {type: integer}, description: "The retired or lost shelves that it had taken over, or may have. If the survivor missed that, their objects are lost and in no list, however old."}
        successor: {type: integer, description: "The new shelf, and the number of the plan. It is 0 until there is one, and may change until the recovery is done."}
        done: {type: boolean}
        better_logs: {type: array, items: {type: string}, description: "Proxies whose logs the plan cannot use, since it may have the only copy of those of the awaited proxies. It is held until those return, or either are given up."}
        awaits_approval: {type: boolean, description: "The rest is a plan, of which nothing takes effect until it is approved."}
        awaited_shelves: {type: array, items: {type: integer}}
        unfenced: {type: array, items: {type: integer}, description: Lost shelves that may still be serving. Start one of their voters or recover them with assume_stopped.}
        awaited_proxies: {type: array, items: {type: string}}
        revived: {$ref: "#/components/schemas/KeyList"}
        absent: {$ref: "#/components/schemas/KeyList"}
        lost: {$ref: "#/components/schemas/KeyList"}
        rebuilt_buckets: {type: integer}
        blank_buckets: {type: integer, description: "Those of which no copy was left, or all before cluster version 3. Their keys may be lost and in no list, however old."}
        incomplete: {type: boolean, description: "An earlier plan may have served, and its report is gone. Its keys are listed, but one that it lost and that was written since counts as revived."}
        receipt_horizon: {type: string, format: date-time, description: No operation ID dated up to this runs on a recovered name.}
    KeyList:
      type: object
      additionalProperties: false
      required: [count, keys]
      properties:
        count: {type: integer}
        keys: {type: array, items: {type: string}, description: "At most 20,000, and none after an hour."}
    Module:
      type: object
      additionalProperties: false
      required: [module, version]
      properties:
        module: {type: string}
        version: {type: integer}
    ModuleVersion:
      type: object
      required: [version, bytes]
      properties:
        version: {type: integer}
        bytes: {type: integer, description: The size of its source.}
        by: {type: string, description: The name of the token that made this version.}
        at: {type: string, format: date-time}
    ModuleInfo:
      allOf:
        - $ref: "#/components/schemas/ModuleVersion"
        - type: object
          required: [module, procedures, earlier]
          properties:
            module: {type: string}
            removed: {type: boolean}
            procedures: {type: array, items: {type: string}}
            priorities: {type: object, additionalProperties: {$ref: "#/components/schemas/Priority"}, description: "Those that the module declares, by procedure."}
            earlier: {type: array, items: {$ref: "#/components/schemas/ModuleVersion"}, description: "What it can be rolled back to, newest first."}
            source: {type: string}
    Token:
      type: object
      additionalProperties: false
      required: [name, scopes]
      properties:
        name: {type: string}
        scopes: {type: array, items: {type: string, enum: [read, write, call, monitor, deploy, admin, join]}}
        prefixes: {$ref: "#/components/schemas/Names"}
        procedures: {$ref: "#/components/schemas/Names"}
        rate: {$ref: "#/components/schemas/Rate"}
        connections: {$ref: "#/components/schemas/Connections"}
        expires: {type: string, format: date-time}
        secret: {type: string}
    Rate: {type: integer, minimum: 0, maximum: 1000000, description: The requests a second that one caller may send to one proxy. Five seconds' worth may come at once.}
    Connections: {type: integer, minimum: 0, maximum: 1000000, description: How many one caller may have open at one proxy.}
    IssuerSpec:
      type: object
      required: [issuer, audiences]
      properties:
        issuer: {type: string, description: The iss of its tokens.}
        audiences: {type: array, minItems: 1, items: {type: string}, description: A token's aud must have one of these. If it has no aud then its client_id must be one.}
        jwks_url: {type: string, description: "Where its keys or its OpenID configuration are: https, or http on loopback. Without this or jwks, its OpenID configuration says where."}
        jwks: {type: object, description: A fixed JWK set.}
        namespace: {$ref: "#/components/schemas/Name"}
        rate: {$ref: "#/components/schemas/Rate"}
        connections: {$ref: "#/components/schemas/Connections"}
    Issuer:
      allOf:
        - $ref: "#/components/schemas/IssuerSpec"
        - required: [name, key_ids, rate, connections]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            key_ids: {$ref: "#/components/schemas/Names"}
            left_out: {type: array, items: {type: string}, description: "In the answer to a registration: why others of its keys cannot be used."}
    CORS:
      type: object
      additionalProperties: false
      required: [origins]
      properties:
        origins: {type: array, items: {type: string}, example: ["https://shop.example.com"], description: 'As a browser sends them, or "*" for all.'}
    Status:
      type: object
      additionalProperties: false
      required: [proxy, atlas_version, placement, complete, settled, atlas_leader, proxies, regions, shelves, hot, moves, modules]
      properties:
        proxy: {type: string, description: The proxy that answered.}
        cluster_id: {type: string, description: "Is different in every cluster, and never changes."}
        run: {type: string, description: Is different after each start of that proxy.}
        outage: {type: string, description: "Dates a recovery of the atlas at that proxy. Only a local status has it."}
        atlas_version: {type: integer}
        cluster_version: {type: integer, description: The version of the formats that proxies send and store.}
        required_version: {type: integer, description: The version that every proxy must support. It is above cluster_version only while that rises.}
        placement: {type: string, enum: [adaptive, pull]}
        complete: {type: boolean, description: "False if the atlas's leader was out of reach: then holders, counts and demand are missing."}
        settled: {type: boolean, description: Every proxy that is up has just answered and leads its own shelf and every shelf has all its voters. A proxy on a bad host need not lead.}
        atlas_leader: {type: string}
        atlas_voters: {type: array, items: {type: string}}
        restart_strands: {type: array, items: {type: integer}, description: The shelves that a restart of the answering proxy would strand. 0 is the atlas. Without restart=true it has only those in which the proxy votes.}
        outages:
          type: array
          description: What has stopped, by cause, in the order in which to see to it.
          items:
            type: object
            additionalProperties: false
            required: [cause, groups, problem, advice]
            properties:
              cause: {type: string, enum: [cut_off, minority, old_disks, unsure_disk, no_quorum, no_permit, no_partner, no_leader, recovering, restoring, second_cluster]}
              groups: {type: array, items: {type: integer}, description: "Shelves, and 0 for the atlas."}
              problem: {type: string}
              advice: {type: string, description: "What to do, and when the commands are safe to run."}
              commands: {type: array, items: {type: string}}
        warnings:
          type: array
          description: What is wrong on shelves that serve, worst first. It needs cluster version 2.
          items:
            type: object
            additionalProperties: false
            required: [cause, refusing, problem, advice]
            properties:
              cause: {type: string, enum: [memory, follow_ups_full, follow_ups_late, follow_ups_failed, broken_link, bad_host, feeds_disk, feeds_copying]}
              refusing: {type: boolean, description: Ordinary writes are refused for it.}
              problem: {type: string}
              advice: {type: string}
        restore: {$ref: "#/components/schemas/Restore"}
        recovering: {type: array, items: {type: integer}, description: The lost shelves whose objects are not back yet.}
        modules: {type: array, items: {$ref: "#/components/schemas/Module"}}
        traffic:
          type: array
          description: A sample for each five seconds, oldest first. It goes back no further than the last change of the atlas's leader.
          items:
            type: object
            additionalProperties: false
            required: [age_ms, reporting, proxies, rates, waits]
            properties:
              age_ms: {type: integer, description: How long ago it ended.}
              reporting: {type: integer, description: The proxies that it covers.}
              proxies: {type: integer, description: All that there were.}
              rates:
                type: object
                description: Operations a second, by outcome. An error is one in a procedure, and is not counted as rejected.
                required: [succeeded, rejected, error, refused, unknown, invalid]
                additionalProperties: {type: number}
              waits:
                type: array
                description: Of the 12 commonest operations, without those that were refused or invalid.
                items:
                  type: object
                  additionalProperties: false
                  required: [operation, count, p50_ms, p90_ms, p99_ms]
                  properties:
                    operation: {type: string, description: "A procedure's name, or else get, put, delete or txn."}
                    count: {type: integer}
                    p50_ms: {type: number}
                    p90_ms: {type: number}
                    p99_ms: {type: number}
        refusals:
          type: array
          description: The reads and writes that got 429 or 503 in the last seconds, the highest priority first.
          items:
            type: object
            required: [reason, priority, rate, proxies, most_at]
            properties:
              reason: {type: string, enum: [door, holder, pending, caller, memory, costly, large, follow_ups, feeds, diverted, unavailable, other]}
              priority: {$ref: "#/components/schemas/Priority"}
              rate: {type: number, description: A second.}
              proxies: {type: integer, description: How many proxies' clients get them.}
              most_at: {type: string, description: The proxy with most.}
        busy_procedures:
          type: array
          description: The runs of the last 30 to 60 s, at the proxies where they have taken 30 ms or more. The procedure with the most time is first.
          items:
            type: object
            required: [procedure, runs, costly, microseconds]
            properties:
              procedure: {type: string}
              runs: {type: integer}
              costly: {type: integer, description: Runs so long that they share a quarter of their proxy's thread.}
              microseconds: {type: integer, description: The processor time of all runs.}
        failing:
          type: array
          description: Procedures with errors in at least 5 calls, and in 5% of them, during the last 30 to 60 s and since their module changed.
          items:
            type: object
            required: [procedure, calls, errors]
            properties:
              procedure: {type: string}
              calls: {type: integer, description: At the holders where it has had errors.}
              errors: {type: integer}
        proxies:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, region, up, parent, objects, id, state, url, shelf]
            properties:
              name: {type: string}
              region: {type: string}
              up: {type: boolean}
              parent: {type: string, description: Empty at the root and out of the tree.}
              objects: {type: integer}
              id: {type: integer}
              state: {type: string, enum: [up, down, absent, leaving]}
              url: {type: string}
              shelf: {type: integer}
              newest_version: {type: integer, description: The newest cluster version that its program supports. Missing if it has not been heard lately.}
              load: {type: integer, description: The percentage of its time that it lately spent running or waiting for a processor. 0 if it has not been heard lately.}
              full: {type: boolean, description: Set while its load makes messages wait.}
        regions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, parent, round_trips_ms]
            properties:
              name: {type: string}
              parent: {type: string}
              round_trips_ms: {$ref: "#/components/schemas/Rates"}
        shelves:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, region, state, home, holder, term, voters, healthy, objects, short, stranded]
            properties:
              id: {type: integer}
              region: {type: string}
              state: {type: string, enum: [creating, open, retiring]}
              home: {type: string}
              holder: {type: string}
              term: {type: integer}
              voters: {$ref: "#/components/schemas/Names"}
              healthy: {$ref: "#/components/schemas/Names"}
              objects: {type: integer}
              short: {type: boolean, description: It has fewer healthy voters than it should.}
              no_room: {type: boolean, description: "It waits for room: to replace a voter, to get back all its places, or to retire. Absent if false."}
              timeless: {type: boolean, description: "The clocks that its holder hears disagree, so calls that need the time wait. Absent if false."}
              stranded: {type: boolean, description: It has no holder and too few voters up to elect one.}
        hot:
          type: array
          description: The busiest of the objects that the token may read.
          items:
            type: object
            additionalProperties: false
            required: [key, holder, rate, demand]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              holder: {type: string}
              rate: {type: number}
              demand: {$ref: "#/components/schemas/Rates"}
        moves:
          type: array
          description: A sample of the last second.
          items:
            type: object
            additionalProperties: false
            required: [from, to, objects]
            properties:
              from: {type: string}
              to: {type: string}
              objects: {type: integer}
