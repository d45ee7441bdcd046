def note(objects, delay):
    objects[0].value = "the new code"
