def test_a_loop(t):
    for i in range(1000):
        print(i)
    while True:
        pass

def test_a_chain(t):
    t.call("tick.tick", write = ["k"])
    t.advance()
