package undo

// tied groups the keys that operations which are to be undone have changed together, directly or through other keys.
// The groups keep the order of their first keys.
func tied(keys []*Key) (groups [][]*Key) {
	changedBy := map[string][]*Key{}
	for _, k := range keys {
		for _, operation := range k.operations {
			changedBy[operation] = append(changedBy[operation], k)
		}
	}
	grouped := map[*Key]bool{}
	for _, first := range keys {
		if grouped[first] {
			continue
		}
		group := []*Key{first}
		grouped[first] = true
		for i := 0; i < len(group); i++ {
			for _, operation := range group[i].operations {
				for _, k := range changedBy[operation] {
					if !grouped[k] {
						group, grouped[k] = append(group, k), true
					}
				}
			}
		}
		groups = append(groups, group)
	}
	return groups
}
