def test_x(t):
    pass
