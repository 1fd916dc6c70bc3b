function mpc = area
%{
 A block comment.
%}
mpc.version = '2';
mpc.baseMVA = 100;
mpc.tie = [7 2 2 2 1 400 0.01 0.2 0.02 200 0 0 1.05 10 1];
mpc.dc_terminal = [1 2 10 -5 1];
mpc.gen_id = [4; 9];
mpc.bus = [
  1 3 0 0 0 0 1 1 0 400 1 1.1 0.9; % north
  2, 1, 1e2, 20, 0, 0, 1, 1, 0, ...
    400, 1, 1.1, 0.9;
];
mpc.gen = [1 100 0 Inf -Inf 1.02 100 1 300 0; 2 0 0 40 -40 1 100 0 80 10];
mpc.branch = [1 2 0.01 0.1 0.02 100 110 120 0 0 1];
mpc.bus_name = {'it''s'; "b"};
