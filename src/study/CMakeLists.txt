tieline_library(study tieline_round)
