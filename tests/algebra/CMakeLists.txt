tieline_tests(algebra tieline_solver)
