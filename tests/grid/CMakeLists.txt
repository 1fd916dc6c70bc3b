tieline_tests(grid tieline_grid)
