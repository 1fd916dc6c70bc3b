tieline_tests(node tieline_node)
