load("loaded.star", "x")

def test_x(t):
    pass
