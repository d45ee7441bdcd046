from .scripted import Case, silence, stored


class LargeRequests(Case):
    def test_a_large_write_gets_past_a_silent_region(self):
        client = self.client(*(self.proxy(silence) for _ in range(5)), self.proxy(stored))
        self.assertEqual(client.put("k", "x" * 200_000), 7)
