def test_x(t):
    assert t.now > 0
