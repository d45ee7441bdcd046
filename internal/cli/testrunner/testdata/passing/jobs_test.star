load("jobs.star", "LIMIT")

START = 1893456000000

def setup(t):
    t.equal(t.objects(), {}, "no test sees another's objects")
    t.put("profile/ann", {"b": 1, "a": 9007199254740993})

def test_a_module_can_be_loaded_for_its_constants(t):
    t.equal(LIMIT, 3)

def test_objects(t):
    t.equal(t.get("profile/ann").items(), [("b", 1), ("a", 9007199254740993)])
    t.get("profile/ann")["b"] = 2
    t.equal(t.get("profile/ann")["b"], 1, "a test gets a copy")
    t.put("profile/ann", 0)
    t.put("other", False)
    t.equal([t.objects("profile/"), t.objects().keys(), t.version("profile/ann")], [{"profile/ann": 0}, ["other", "profile/ann"], 2])
    t.delete("profile/ann")
    t.equal([t.get("profile/ann"), t.version("profile/ann"), t.objects("profile/")], [None, 0, {}])
    t.put("profile/ann", 1)
    t.true(t.version("profile/ann") > 2)

def test_a_user_has_her_claims_as_text(t):
    answer = t.call("jobs.who", read = ["profile/auth0:7C7"], user = {"sub": "auth0|7", "staff": True, "age": 30, "tags": []}, region = "seoul")
    t.equal(answer, {"caller": {"sub": "auth0:7C7", "staff": "true", "age": "30"}, "region": "seoul", "now": START})
    t.refuses("no rule", "jobs.who", read = ["profile/ann"], user = "ann")
    t.equal(t.call("jobs.who", read = ["profile/ann"])["caller"], None)
    t.equal([t.may_read("profile/ann", name) for name in ["ann", "bob"]], [True, False])

def test_each_follow_up_runs_at_its_time_and_never_early(t):
    ids = t.call("jobs.schedule", write = ["k"], args = [20, 0, 10])
    t.equal(t.get("log"), None)
    t.equal(t.pending()[1], {"id": ids[2], "due": START + 10000, "procedure": "jobs.note", "write": ["log"], "read": [], "args": 10})
    t.advance(seconds = 19.999)
    t.equal([t.get("log"), t.now, t.step()], [[[0, START], [10, START + 10000]], START + 19999, None])
    t.set_time(t.now + 1)
    t.equal(t.step()["id"], ids[0])
    t.equal([t.sent("audit"), t.sent("other"), t.pending()], [[0, 10, 20], [], []])

def test_setting_the_time_makes_follow_ups_late(t):
    t.call("jobs.schedule", write = ["k"], args = [1, 2])
    t.set_time("2030-01-01T02:00:00+01:00")
    t.equal(t.get("log"), None)
    t.advance()
    t.equal(sorted(t.get("log")), [[1, START + 3600000], [2, START + 3600000]])

def test_a_recurring_job(t):
    t.call("jobs.every_minute", write = ["count"])
    t.advance(days = 1, hours = 1, minutes = 1, seconds = 59)
    t.equal(t.get("count"), 1 + 25 * 60 + 1)

def test_a_pending_follow_up_runs_the_new_code(t):
    t.call("jobs.schedule", write = ["k"], args = [1])
    t.deploy("next.star", module = "jobs")
    t.advance(1)
    t.equal(t.get("log"), "the new code")

def test_the_limits_hold(t):
    t.fails("steps", "jobs.spin", read = ["k"])
    t.fails("at most 64 follow-ups", "jobs.multiply", write = ["k"])
    t.equal(t.sent("audit"), [])
    t.refuses("16", "jobs.who", read = [str(n) for n in range(17)])

def test_the_library(t):
    t.deploy(library = "allot")
    t.equal(t.try_call("allot.close_block", write = ["k"]).reason, "no such block")
