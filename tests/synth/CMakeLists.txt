tieline_tests(synth tieline_synth)
